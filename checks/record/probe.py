"""A client of docs/protocol.md that broadcasts signed reads and records the answer of each single replica."""

import hashlib
import hmac
import os
import socket
import struct
import threading

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hashing import compute_hash
from history import Reader
from network import REPLICA_COUNT, get_time

ED25519_KEY_INFO_PREFIX = bytes.fromhex("302a300506032b6570032100")
REFUSAL_NAMES = ("not_ready", "busy", "invalid_expiry", "unauthorized")


def add_length(size, data):
    return len(data).to_bytes(size, "big") + data


def derive_secret(secret, label, context=b"", length=32):
    return hmac.digest(
        secret, length.to_bytes(2, "big") + add_length(1, b"tls13 " + label) + add_length(1, context) + b"\1", "sha256"
    )[:length]


class Connection:
    """TLS 1.3 with a raw public key. It does not authenticate the replica, which it identifies by port."""

    def __init__(self, port, key):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=2)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.plaintext, self.ciphers, exchange_key = (
            self.socket.makefile("rb"),
            b"",
            {},
            X25519PrivateKey.generate(),
        )
        extensions = {
            43: b"\2\3\4",
            10: b"\0\2\0\x1d",
            13: b"\0\2\x08\7",
            19: b"\1\2",
            20: b"\1\2",
            51: add_length(2, b"\0\x1d" + add_length(2, exchange_key.public_key().public_bytes_raw())),
        }
        transcript = b"\1" + add_length(
            3,
            b"\3\3"
            + os.urandom(32)
            + b"\0\0\2\x13\1\1\0"
            + add_length(
                2, b"".join(number.to_bytes(2, "big") + add_length(2, value) for number, value in extensions.items())
            ),
        )
        self.socket.sendall(b"\x16\3\1" + add_length(2, transcript))
        server_hello = self.read_handshake_message()
        transcript += server_hello
        offset = server_hello.rindex(b"\0\x1d\0\x20") + 4
        shared_secret = exchange_key.exchange(X25519PublicKey.from_public_bytes(server_hello[offset : offset + 32]))

        def advance_secret(secret, key_material):
            return hmac.digest(derive_secret(secret, b"derived", hashlib.sha256().digest()), key_material, "sha256")

        secret = advance_secret(hmac.digest(bytes(32), bytes(32), "sha256"), shared_secret)
        client_secret = self.set_cipher("output", secret, b"c hs traffic", transcript)
        self.set_cipher("input", secret, b"s hs traffic", transcript)
        while (message := self.read_handshake_message())[0] != 20:
            transcript += message
        transcript += message
        messages = b"\x0b" + add_length(
            3,
            b"\0"
            + add_length(3, add_length(3, ED25519_KEY_INFO_PREFIX + key.public_key().public_bytes_raw()) + b"\0\0"),
        )
        signature = key.sign(
            b" " * 64 + b"TLS 1.3, client CertificateVerify\0" + hashlib.sha256(transcript + messages).digest()
        )
        messages += b"\x0f" + add_length(3, b"\x08\7" + add_length(2, signature))
        messages += b"\x14" + add_length(
            3,
            hmac.digest(
                derive_secret(client_secret, b"finished"), hashlib.sha256(transcript + messages).digest(), "sha256"
            ),
        )
        self.send_record(messages, 22)
        secret = advance_secret(secret, bytes(32))
        self.set_cipher("output", secret, b"c ap traffic", transcript)
        self.set_cipher("input", secret, b"s ap traffic", transcript)

    def set_cipher(self, direction, secret, label, transcript):
        secret = derive_secret(secret, label, hashlib.sha256(transcript).digest())
        self.ciphers[direction] = [
            AESGCM(derive_secret(secret, b"key", length=16)),
            int.from_bytes(derive_secret(secret, b"iv", length=12), "big"),
            -1,
        ]
        return secret

    def advance_cipher(self, direction):
        """Returns the cipher and the nonce of the next record."""
        state = self.ciphers[direction]
        state[2] += 1
        return state[0], (state[1] ^ state[2]).to_bytes(12, "big")

    def send_record(self, data, content_type=23):
        (cipher, nonce), header = self.advance_cipher("output"), b"\x17\3\3" + (len(data) + 17).to_bytes(2, "big")
        self.socket.sendall(header + cipher.encrypt(nonce, data + bytes([content_type]), header))

    def read_bytes(self, length, expected_type):
        while len(self.plaintext) < length:
            header = self.input.read(5)
            data = self.input.read(int.from_bytes(header[3:], "big"))
            if len(header) < 5 or len(data) < int.from_bytes(header[3:], "big"):
                raise ConnectionError("the replica closed the connection")
            content_type = header[0]
            if content_type == 23:
                cipher, nonce = self.advance_cipher("input")
                data = cipher.decrypt(nonce, data, header).rstrip(b"\0")
                data, content_type = data[:-1], data[-1]
            if content_type == 21:
                raise ConnectionError(f"TLS alert={data.hex()}")
            self.plaintext += data if content_type == expected_type else b""
        data, self.plaintext = self.plaintext[:length], self.plaintext[length:]
        return data

    def read_handshake_message(self):
        header = self.read_bytes(4, 22)
        return header + self.read_bytes(int.from_bytes(header[1:], "big"), 22)

    def send_frame(self, data):
        self.send_record(struct.pack("<I", len(data)) + data)

    def read_frame(self):
        return self.read_bytes(struct.unpack("<I", self.read_bytes(4, 23))[0], 23)


class Probe:
    """Reads account_id every 50 ms, and whenever a replica accepts a connection. No cut applies to it."""

    def __init__(self, network, recorder, bank_id, account_id):
        with open(f"{network.directory}/bank-{bank_id}/bank.key") as file:
            self.key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(file.read().strip()))
        self.network, self.recorder, self.bank_id, self.account_id = network, recorder, bank_id, account_id
        self.cluster_id, self.session_id, self.nonce = (
            bytes.fromhex(network.fingerprint),
            int.from_bytes(os.urandom(8), "little"),
            0,
        )
        self.connections, self.lock = {}, threading.Lock()

    def get_port(self, index: int) -> int | None:
        """The index REPLICA_COUNT stands for the observer."""
        port: int | None = [*self.network.ports, self.network.observer_port][index]
        return port

    def broadcast_read(self):
        with self.lock:
            self.nonce += 1
            request = struct.pack(
                "<I32sQIBQQH",
                self.bank_id,
                self.key.public_key().public_bytes_raw(),
                self.session_id,
                0xFFFFFFFF,
                0,
                self.nonce,
                int((get_time() + 10) * 1e6),
                1,
            )
            request += b"\1" + ((2 * self.account_id + 1) << 1).to_bytes(2, "little")
            digest = compute_hash(b"heronfield/request", request)
            request += self.key.sign(b"\x12heronfield/request" + self.cluster_id + digest)
            sent_at = get_time()
            for connection, requests in list(self.connections.values()):
                requests[digest] = {"sent_at": sent_at}
                try:
                    connection.send_frame(request)
                except OSError:
                    pass

    def read_answers(self, index, stop_event):
        """Records one entry per connection, with the refusal and the reply of each request."""
        port, start = self.get_port(index), get_time()
        if not port:
            return
        connection, requests = Connection(port, self.key), {}
        try:
            connection.send_frame(
                struct.pack("<H32sBIQIBH", 4, self.cluster_id, 2, self.bank_id, self.session_id, 0, 0, 5)
            )
            if connection.read_frame()[:1] != b"\1":
                return
            connection.socket.settimeout(60)
            self.connections[index] = (connection, requests)
            self.broadcast_read()
            while not stop_event.is_set():
                frame = connection.read_frame()
                if port != self.get_port(index):
                    break
                if frame[:1] == b"\5":
                    # A replica drops the open requests when it enters an epoch, and sends its proof instead.
                    [
                        request.update(is_dropped=True)
                        for request in list(requests.values())
                        if len(request) == 1 and request["sent_at"] > get_time() - 0.3
                    ]
                elif (request := requests.get(frame[1:33])) and frame[0] == 1:
                    request.update(refused_at=get_time(), refusal=REFUSAL_NAMES[frame[33]])
                elif request and frame[0] == 0:
                    reader = Reader(frame[45:])
                    request.update(replied_at=get_time(), result=reader.read_byte(), sequence=reader.read_signed())
                    if reader.read_byte() == 1:
                        reader.read_unsigned(), reader.read_bytes(3)
                        request["balance"] = reader.read_signed()
        finally:
            with self.lock:
                self.connections.pop(index, None)
            connection.socket.close()
            if requests:
                self.recorder.write_entry(
                    "probe", start=start, replica=index, account=self.account_id, requests=list(requests.values())
                )

    def follow_replica(self, index, stop_event):
        while not stop_event.wait(0.02):
            try:
                self.read_answers(index, stop_event)
            except OSError:
                pass

    def run_probe(self, stop_event):
        threads = [
            threading.Thread(target=self.follow_replica, args=(index, stop_event)) for index in range(REPLICA_COUNT + 1)
        ]
        [thread.start() for thread in threads]
        while any(thread.is_alive() for thread in threads):
            self.broadcast_read()
            threading.Event().wait(0.05)
