"""What the Python benchmarks share: the program, and a gateway with its HTTP client."""

import json
import os
import subprocess
import threading
from http.client import HTTPConnection, HTTPResponse
from pathlib import Path

DEFAULT_DIRECTORY = Path(__file__).parent / "../target/release"
BINARY_DIRECTORY = Path(os.environ.get("BINARY_DIRECTORY", DEFAULT_DIRECTORY)).resolve()
HERONFIELD = str(BINARY_DIRECTORY / "heronfield")


class Gateway:
    """A gateway for the bank in `directory`, with one connection per thread."""

    def __init__(self, directory: Path) -> None:
        command = [HERONFIELD, "gateway", "--json", "--listen", "127.0.0.1:0", "--timeout", "60"]
        self.process = subprocess.Popen([*command, "--config", directory / "bank.toml"], stdout=subprocess.PIPE)
        assert self.process.stdout
        self.address = json.loads(self.process.stdout.readline())["url"].removeprefix("http://")
        token = (directory / "gateway.token").read_text().strip()
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.local = threading.local()

    def send_request(self, path: str, body: bytes | None = None) -> HTTPResponse:
        if not hasattr(self.local, "connection"):
            self.local.connection = HTTPConnection(self.address)
        self.local.connection.request("POST" if body else "GET", path, body, self.headers)
        response: HTTPResponse = self.local.connection.getresponse()
        assert response.status == 200, f"{path}: {response.read()!r}"
        return response

    def fetch_body(self, path: str, body: bytes | None = None) -> bytes:
        return self.send_request(path, body).read()

    def close_connection(self) -> None:
        self.local.connection.close()
