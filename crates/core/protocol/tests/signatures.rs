//! One validity rule for single and batch verification, and what a request's signature covers.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use heronfield_protocol::authenticator::{AUTHENTICATOR_BYTES, SessionCredential, SessionKey};
use heronfield_protocol::keys::{BatchBackend, Message, SignatureClaim, verify_all, verify_each};
use heronfield_protocol::*;

fn build_message(index: u8) -> Message {
    Message::new("test", ClusterId::default(), Digest([index; 32]))
}

fn build_valid_claim(index: u8) -> SignatureClaim {
    let (key, message) = (SigningKey::from_seed([index; 32]), build_message(index));
    SignatureClaim {
        public_key: key.get_public_key(),
        message,
        signature: key.sign_message(&message),
    }
}

/// Returns encodings of points of order 1, 2, 4 and 8. The last three are not canonical.
fn list_small_order_points() -> Vec<[u8; 32]> {
    [
        "0100000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "0000000000000000000000000000000000000000000000000000000000000000",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "0100000000000000000000000000000000000000000000000000000000000080",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ]
    .map(|text| hex::FromHex::from_hex(text).unwrap())
    .into()
}

#[track_caller]
fn assert_verdict_in_every_batch(claim: SignatureClaim, expected: bool) {
    assert_eq!(claim.verify_signature(), expected);
    for batch_size in [1, 2, 3, 8, 33, 130] {
        let mut claims: Vec<_> = (1..batch_size).map(build_valid_claim).collect();
        let index = claims.len() / 2;
        claims.insert(index, claim);
        let mut verdicts = vec![true; claims.len()];
        verdicts[index] = expected;
        assert_eq!(verify_all(&claims), expected, "batch_size={batch_size}");
        assert_eq!(verify_each(&claims), verdicts, "batch_size={batch_size}");
        for backend in [BatchBackend::Commonware, BatchBackend::Zebra] {
            assert_eq!(
                backend.verify_batch(&claims),
                expected,
                "{backend:?}, batch_size={batch_size}"
            );
        }
    }
}

#[test]
fn accept_mixed_order_signatures_alone_and_in_batches() {
    let (secret, nonce) = (Scalar::from(3_u8), Scalar::from(5_u8));
    for key_torsion in EIGHT_TORSION {
        for commitment_torsion in EIGHT_TORSION {
            let public_key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
            let commitment = (EdwardsPoint::mul_base(&nonce) + commitment_torsion)
                .compress()
                .0;
            let input = [&commitment[..], &public_key, b"\x04test", &[0; 64]].concat();
            let hash = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA512, &input);
            let challenge = Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().unwrap());
            let signature = [commitment, (nonce + challenge * secret).to_bytes()];
            let claim = SignatureClaim {
                public_key: PublicKey(public_key),
                message: build_message(0),
                signature: Signature(signature.as_flattened().try_into().unwrap()),
            };
            assert_verdict_in_every_batch(claim, true);
        }
    }
}

#[test]
fn reject_a_change_of_any_signature_byte_alone_and_in_batches() {
    for index in 0..64 {
        let mut claim = build_valid_claim(0);
        claim.signature.0[index] ^= 0x80;
        assert_verdict_in_every_batch(claim, false);
    }
}

#[test]
fn accept_small_order_signatures_alone_and_in_batches() {
    for public_key in list_small_order_points() {
        for commitment in list_small_order_points() {
            let mut signature = Signature([0; 64]);
            signature.0[..32].copy_from_slice(&commitment);
            let claim = SignatureClaim {
                public_key: PublicKey(public_key),
                message: build_message(0),
                signature,
            };
            assert_verdict_in_every_batch(claim, true);
        }
    }
}

#[test]
fn refuse_small_order_keys_in_genesis() {
    let build_key = |seed| SigningKey::from_seed([seed; 32]).get_public_key();
    let replicas = [0, 3, 6, 9].map(|seed| GenesisReplica {
        consensus_key: build_key(seed),
        tls_key: build_key(seed + 1),
        operator_key: build_key(seed + 2),
    });
    let mut genesis = Genesis::new(
        Timestamp(1),
        Parameters::default(),
        replicas.into(),
        Vec::new(),
    );
    genesis.validate_fields().unwrap();
    for point in list_small_order_points() {
        genesis.replicas[0].operator_key = PublicKey(point);
        let message = genesis.validate_fields().unwrap_err().to_string();
        assert!(message.contains("has small order"), "message={message:?}");
    }
}

#[test]
fn reject_invalid_signatures_alone_and_in_batches() {
    let valid = build_valid_claim(0);
    assert_verdict_in_every_batch(
        SignatureClaim {
            message: build_message(1),
            ..valid
        },
        false,
    );

    // Adding the group order to the scalar gives a second encoding of the same signature.
    let order =
        hex::decode("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010").unwrap();
    let mut malleated = valid;
    let mut carry = 0;
    for (byte, addend) in malleated.signature.0[32..].iter_mut().zip(order) {
        let sum = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    assert_verdict_in_every_batch(malleated, false);
}

#[test]
fn bind_request_signature_to_every_byte_and_to_cluster() {
    let (key, cluster_id) = (SigningKey::from_seed([1; 32]), ClusterId::default());
    let header = RequestHeader {
        bank_id: BankId(1),
        public_key: key.get_public_key(),
        session_id: SessionId(2),
        route: Route::BROADCAST,
        nonce: 3,
        expires_at: Timestamp(4),
        operation_count: 2,
    };
    let request = Request::build_signed(header, b"payload", cluster_id, &key).unwrap();
    let is_valid = |request: Request, cluster_id| {
        VerifiedRequest::verify_batch(vec![request], cluster_id)
            .1
            .is_empty()
    };
    assert!(is_valid(
        Request::parse_bytes(request.as_bytes()).unwrap(),
        cluster_id
    ));
    assert!(!is_valid(request.clone(), ClusterId(Digest([1; 32]))));
    let byte_count = request.as_bytes().len();
    for index in 0..byte_count {
        let mut bytes = request.as_bytes().to_vec();
        bytes[index] ^= 1;
        let Ok(changed) = Request::parse_bytes(bytes) else {
            continue;
        };
        assert_eq!(
            changed.get_digest() == request.get_digest(),
            index >= byte_count - 64
        );
        assert!(!is_valid(changed, cluster_id), "index={index}");
    }
}

#[test]
fn accept_mac_only_for_own_index_key_and_content() {
    let (key, cluster_id, session_id) = (
        SigningKey::from_seed([1; 32]),
        ClusterId::default(),
        SessionId(2),
    );
    let session_keys = [0, 1, 2, 3].map(|index| {
        SessionKey::derive_from_bank_key(&key, cluster_id, session_id, ReplicaIndex(index))
    });
    let header = RequestHeader {
        bank_id: BankId(1),
        public_key: key.get_public_key(),
        session_id,
        route: Route::build_direct([ReplicaIndex(0), ReplicaIndex(1)], 4),
        nonce: 3,
        expires_at: Timestamp(4),
        operation_count: 1,
    };
    let request =
        Request::sign_and_authenticate(header, b"payload", cluster_id, &key, &session_keys)
            .unwrap();
    assert_eq!(
        Request::parse_bytes(request.as_bytes())
            .unwrap()
            .get_payload(),
        b"payload"
    );
    assert_eq!(
        VerifiedRequest::verify_batch(vec![request.clone()], cluster_id).1,
        []
    );
    let credential = SessionCredential {
        bank_id: BankId(1),
        session_id,
        public_key: header.public_key,
        session_key: session_keys[2],
    };
    let is_accepted = |request: &Request, credential, index| {
        AuthenticatedRequest::verify_authenticator(request, &credential, ReplicaIndex(index))
            .is_some()
    };
    assert!(is_accepted(&request, credential, 2));
    assert!(!is_accepted(&request, credential, 1) && !is_accepted(&request, credential, 4));
    assert!(!is_accepted(
        &request,
        SessionCredential {
            public_key: PublicKey([0; 32]),
            ..credential
        },
        2
    ));
    let signed_byte_count = request.as_bytes().len() - 64 - 4 * AUTHENTICATOR_BYTES;
    for index in 0..signed_byte_count {
        let mut bytes = request.as_bytes().to_vec();
        bytes[index] ^= 0x80;
        assert!(
            !Request::parse_bytes(bytes).is_ok_and(|changed| is_accepted(&changed, credential, 2)),
            "index={index}"
        );
    }
}
