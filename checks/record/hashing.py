"""The keyed hash of docs/protocol.md."""

import struct

BLAKE3_IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A)
BLAKE3_PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
BLAKE3_QUADS = (
    (0, 4, 8, 12),
    (1, 5, 9, 13),
    (2, 6, 10, 14),
    (3, 7, 11, 15),
    (0, 5, 10, 15),
    (1, 6, 11, 12),
    (2, 7, 8, 13),
    (3, 4, 9, 14),
)


def compute_hash(domain, data):
    """Returns keyed BLAKE3 of 1 to 1,024 bytes."""
    chain = struct.unpack("<8I", domain.ljust(32, b"\0"))
    for offset in range(0, len(data), 64):
        block = data[offset : offset + 64]
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        state = [*chain, *BLAKE3_IV, 0, 0, len(block), 16 | (offset == 0) | 10 * (offset + 64 >= len(data))]
        for _ in range(7):
            for index, (a, b, c, d) in enumerate(BLAKE3_QUADS):
                for word, first_shift, second_shift in ((words[2 * index], 16, 12), (words[2 * index + 1], 8, 7)):
                    state[a] = state[a] + state[b] + word & 0xFFFFFFFF
                    state[d] = (state[d] ^ state[a]) * 0x100000001 >> first_shift & 0xFFFFFFFF
                    state[c] = state[c] + state[d] & 0xFFFFFFFF
                    state[b] = (state[b] ^ state[c]) * 0x100000001 >> second_shift & 0xFFFFFFFF
            words = [words[index] for index in BLAKE3_PERMUTATION]
        chain = [state[index] ^ state[index + 8] for index in range(8)]
    return struct.pack("<8I", *chain)
