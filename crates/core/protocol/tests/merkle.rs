//! The batched and incremental Merkle code against a plain reference.

use heronfield_protocol::Digest;
use heronfield_protocol::merkle::{self, MerkleTree};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

fn compute_reference_leaf(bytes: &[u8]) -> Digest {
    let mut padded = bytes.to_vec();
    padded.resize(bytes.len().max(1).next_multiple_of(64), 0);
    Digest::hash_bytes("heronfield/merkle/leaf", &padded)
}

fn compute_reference_root(nodes: &[Digest]) -> Digest {
    if nodes.len() <= 1 {
        return nodes.first().copied().unwrap_or_default();
    }
    let hash_children = |children: &[Digest]| {
        let mut bytes: Vec<u8> = children.iter().flat_map(|child| child.0).collect();
        bytes.resize(128, 0);
        Digest::hash_bytes("heronfield/merkle/node", &bytes)
    };
    compute_reference_root(&nodes.chunks(4).map(hash_children).collect::<Vec<_>>())
}

fn generate_digests(random: &mut StdRng, count: usize) -> Vec<Digest> {
    (0..count).map(|_| Digest(random.random())).collect()
}

#[test]
fn hash_leaves_of_every_length_like_keyed_blake3() {
    let mut random = StdRng::seed_from_u64(1);
    let mut lengths: Vec<usize> = (0..1200).collect();
    lengths.extend((0..2000).map(|_| random.random_range(0..300)));
    let leaves: Vec<Vec<u8>> = lengths
        .iter()
        .map(|&length| (0..length).map(|_| random.random()).collect())
        .collect();
    let mut digests = Vec::new();
    merkle::hash_leaves(leaves.iter().map(Vec::as_slice), &mut digests);
    assert_eq!(digests.len(), leaves.len());
    for (leaf, digest) in leaves.iter().zip(digests) {
        assert_eq!(
            digest,
            compute_reference_leaf(leaf),
            "length={}",
            leaf.len()
        );
        assert_eq!(digest, merkle::hash_leaf(leaf), "length={}", leaf.len());
    }
}

#[test]
fn separate_leaf_and_node_domains() {
    let children = [Digest([7; 32]); 4];
    assert_ne!(merkle::hash_node(&children), merkle::hash_leaf(&[7; 128]));
}

#[test]
fn verify_paths_only_for_the_right_node_and_index() {
    let mut random = StdRng::seed_from_u64(2);
    for leaf_count in (0..70).chain([255, 256, 257]) {
        let leaves = generate_digests(&mut random, leaf_count);
        let root = compute_reference_root(&leaves);
        let tree = MerkleTree::new(leaves.clone());
        assert_eq!(
            (tree.get_root(), merkle::compute_root(&leaves)),
            (root, root)
        );
        for height in 0..=tree.get_height() {
            let level = tree.get_level(height);
            let node_count = level.len() as u64;
            for (index, &node) in level.iter().enumerate() {
                let path = tree.build_path(height, index);
                let index = index as u64;
                assert!(path.verify_inclusion(node, index, node_count, root));
                assert!(!path.verify_inclusion(node, index + 1, node_count, root));
                assert!(!path.verify_inclusion(node, index, node_count * 4 + 1, root));
                assert!(!path.verify_inclusion(Digest([1; 32]), index, node_count, root));
            }
        }
    }
}

#[test]
fn update_incrementally_like_a_rebuild() {
    for seed in 0..50 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut leaves, mut tree) = (Vec::new(), MerkleTree::default());
        for _ in 0..20 {
            let old_count = leaves.len();
            let added_count = [0, 1, 3, 4, 60][random.random_range(0..5)];
            leaves.extend(generate_digests(&mut random, added_count));
            let mut changes = Vec::new();
            for (index, leaf) in leaves.iter_mut().enumerate() {
                if index >= old_count || random.random_ratio(1, 30) {
                    *leaf = Digest(random.random());
                    changes.push((index, *leaf));
                }
            }
            tree.set_leaves(changes);
            assert_eq!(tree, MerkleTree::new(leaves.clone()), "seed={seed}");
        }
    }
}

#[test]
fn update_in_parts_like_a_rebuild() {
    let build_leaf = |value: usize| -> [u8; 64] {
        std::array::from_fn(|index| value.to_le_bytes()[index % size_of::<usize>()])
    };
    let build_tree = |leaves: &[[u8; 64]]| {
        MerkleTree::new(leaves.iter().map(|leaf| merkle::hash_leaf(leaf)).collect())
    };
    for leaf_count in [1, 5, 256, 257, 1_000, 4_096, 20_001] {
        for (stride, part_count, new_count) in
            [(1, 1, 0), (1, 7, 0), (13, 4, 0), (5_000, 4, 0), (13, 4, 70)]
        {
            let mut leaves: Vec<_> = (0..leaf_count).map(build_leaf).collect();
            let mut tree = build_tree(&leaves);
            leaves.resize(leaf_count + new_count, [0; 64]);
            let indexes: Vec<_> = ((leaf_count - 1) % stride..leaf_count)
                .step_by(stride)
                .chain(leaf_count..leaves.len())
                .collect();
            indexes
                .iter()
                .for_each(|&index| leaves[index] = build_leaf(!index));
            tree.update_leaves(leaves.len(), &indexes, part_count, |parts| {
                assert!(parts.len() <= part_count);
                for part in parts.into_iter().rev() {
                    part.hash_leaves(|index| &leaves[index]);
                }
            });
            assert!(
                tree == build_tree(&leaves),
                "{leaf_count} leaves, stride {stride}"
            );
        }
    }
}
