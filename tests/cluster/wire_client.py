"""A message-level PostgreSQL client, for tests of the protocol itself."""

import base64
import hashlib
import hmac
import os
import socket
import struct
from urllib.parse import unquote, urlsplit


def encode_message(message_type, payload=b""):
    return message_type.encode() + struct.pack("!i", len(payload) + 4) + payload


def encode_text(text):
    return text.encode() + b"\0"


def encode_list(item_format, items):
    return struct.pack(f"!H{len(items)}{item_format}", len(items), *items)


def encode_query(sql):
    return encode_message("Q", encode_text(sql))


def encode_parse(sql, name="", types=()):
    return encode_message("P", encode_text(name) + encode_text(sql) + encode_list("i", types))


def encode_bind(*values, statement="", portal="", formats=(), result_formats=()):
    fields = [struct.pack("!i", -1) if value is None else struct.pack("!i", len(value)) + value
              for value in values]
    return encode_message("B", encode_text(portal) + encode_text(statement) +
                          encode_list("h", formats) + struct.pack("!H", len(values)) +
                          b"".join(fields) + encode_list("h", result_formats))


def encode_execute(portal="", row_limit=0):
    return encode_message("E", encode_text(portal) + struct.pack("!i", row_limit))


def encode_describe(kind, name=""):
    return encode_message("D", kind.encode() + encode_text(name))


def encode_close(kind, name=""):
    return encode_message("C", kind.encode() + encode_text(name))


def encode_statement(sql):
    """Parse, Bind and Execute of the unnamed statement."""
    return encode_parse(sql) + encode_bind() + encode_execute()


def encode_startup(version=3 << 16, **parameters):
    pairs = b"".join(encode_text(name) + encode_text(value) for name, value in parameters.items())
    return struct.pack("!ii", len(pairs) + 9, version) + pairs + b"\0"


SYNC = encode_message("S")
FLUSH = encode_message("H")
COPY_DONE = encode_message("c")


def decode_diagnostic(payload):
    return {chr(field[0]): field[1:].decode() for field in payload.split(b"\0") if field}


def summarize_message(message_type, payload):
    """Keeps what must equal PostgreSQL's: everything but message texts and table OIDs."""
    if message_type in "EN":
        fields = decode_diagnostic(payload)
        return message_type, fields["S"], fields["C"]
    if message_type == "T":
        columns, rest = [], payload[2:]
        while rest:
            name, rest = rest.split(b"\0", 1)
            columns.append((name, *struct.unpack("!hihih", rest[4:18])))
            rest = rest[18:]
        return message_type, columns
    return message_type, payload


class WireClient:
    def __init__(self, url):
        self._url = urlsplit(url)
        self.user = self._url.username
        self.database = self._url.path[1:]
        self._socket = socket.create_connection((self._url.hostname, self._url.port), timeout=30)
        self._input = self._socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._input.close()
        self._socket.close()

    def send(self, data):
        self._socket.sendall(data)

    def close_output(self):
        self._socket.shutdown(socket.SHUT_WR)

    def read_message(self):
        """Returns (type, payload), or None at the end of the stream."""
        try:
            header = self._input.read(5)
        except ConnectionResetError:
            return None
        if not header:
            return None
        return chr(header[0]), self._input.read(struct.unpack("!i", header[1:])[0] - 4)

    def read_until(self, last_type):
        """Returns summaries up to the first message of last_type, or the end of the stream."""
        summaries = []
        while message := self.read_message():
            summaries.append(summarize_message(*message))
            if message[0] == last_type:
                break
        return summaries

    def exchange(self, data):
        self.send(data)
        return self.read_until("Z")

    def log_in(self, **parameters):
        """Runs SCRAM-SHA-256, and returns the messages that follow it."""
        self.send(encode_startup(user=self.user, database=self.database, **parameters))
        assert self.read_message()[0] == "R"
        first = b"n=,r=" + base64.b64encode(os.urandom(18))
        self.send(encode_message("p", encode_text("SCRAM-SHA-256") +
                                 struct.pack("!i", len(first) + 3) + b"n,," + first))
        challenge = self.read_message()[1][4:]
        attributes = dict(attribute.split(b"=", 1) for attribute in challenge.split(b","))
        salted = hashlib.pbkdf2_hmac("sha256", unquote(self._url.password).encode(),
                                     base64.b64decode(attributes[b"s"]), int(attributes[b"i"]))
        client_key = hmac.digest(salted, b"Client Key", "sha256")
        final = b"c=biws,r=" + attributes[b"r"]
        signature = hmac.digest(hashlib.sha256(client_key).digest(),
                                b",".join([first, challenge, final]), "sha256")
        proof = bytes(left ^ right for left, right in zip(client_key, signature))
        return self.exchange(encode_message("p", final + b",p=" + base64.b64encode(proof)))
