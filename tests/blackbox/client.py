"""A minimal PostgreSQL client whose every call has a timeout."""

import base64
import functools
import hashlib
import hmac
import os
import socket
import struct
from urllib.parse import unquote, urlsplit

PROTOCOL_VERSION = 3 << 16
CONNECTION_LOST = "lost"
NOT_CONNECTED = "unreachable"


class QueryError(Exception):
    """code is a SQLSTATE, CONNECTION_LOST (timeouts included) or NOT_CONNECTED (nothing sent)."""

    def __init__(self, code, message):
        super().__init__(f"{code}: {message}")
        self.code = code


def encode_message(tag, body):
    return tag + struct.pack("!i", len(body) + 4) + body


def encode_parse(name, sql):
    return encode_message(b"P", f"{name}\0{sql}\0\0\0".encode())


def encode_execution(name, parameters):
    values = [str(parameter).encode() for parameter in parameters]
    encoded_values = b"".join(struct.pack("!i", len(value)) + value for value in values)
    header = f"\0{name}\0".encode() + struct.pack("!2xh", len(values))
    return encode_message(b"B", header + encoded_values + b"\0\0") + encode_message(b"E", bytes(5))


def encode_query(sql, parameters):
    """Uses the extended protocol if there are parameters, and else the simple one."""
    if not parameters:
        return encode_message(b"Q", sql.encode() + b"\0")
    return encode_parse("", sql) + encode_execution("", parameters) + encode_message(b"S", b"")


def decode_row(body):
    row, offset = [], 2
    while offset < len(body):
        length, = struct.unpack_from("!i", body, offset)
        offset += 4
        row.append(None if length < 0 else body[offset:offset + length].decode())
        offset += max(length, 0)
    return row


def decode_error(body):
    fields = {field[:1]: field[1:].decode(errors="replace") for field in body.split(b"\0")}
    return QueryError(fields[b"C"], fields[b"M"])


@functools.cache
def derive_client_key(password, salt, iteration_count):
    salted_password = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, iteration_count)
    return hmac.digest(salted_password, b"Client Key", "sha256")


class Client:
    """Connects on demand. timeout limits each wait for the server, in seconds."""

    def __init__(self, url, timeout):
        self._url = urlsplit(url)
        self._timeout = timeout
        self._socket = None
        self._stream = None
        self._statement_names = {}
        self.command_tag = ""
        self.is_in_transaction = False

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def close(self):
        if self._socket:
            self._stream.close()
            self._socket.close()
        self._socket = None
        self._statement_names.clear()
        self.is_in_transaction = False

    def connect(self):
        if self._socket:
            return
        try:
            self._socket = socket.create_connection((self._url.hostname, self._url.port),
                                                    self._timeout)
            self._stream = self._socket.makefile("rb")
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            options = f"user\0{self._url.username}\0database\0{self._url.path[1:]}\0\0"
            body = struct.pack("!i", PROTOCOL_VERSION) + options.encode()
            self._socket.sendall(encode_message(b"", body))
            self._authenticate()
            self._read_result()
        except (OSError, QueryError) as error:
            self.close()
            raise QueryError(NOT_CONNECTED, str(error)) from error

    def execute(self, sql, *parameters):
        """Returns the rows as lists of strings, or raises QueryError."""
        return self._exchange(encode_query(sql, parameters))

    def execute_prepared(self, sql, *parameter_lists):
        """Executes a named statement once for each parameter list, before a single Sync."""
        name = self._statement_names.get(sql) or os.urandom(8).hex()
        request = b"" if sql in self._statement_names else encode_parse(name, sql)
        request += b"".join(encode_execution(name, parameters) for parameters in parameter_lists)
        rows = self._exchange(request + encode_message(b"S", b""))
        self._statement_names[sql] = name
        return rows

    def copy_rows(self, sql, rows):
        """sql is a COPY FROM STDIN in the text format. The values must need no escaping."""
        lines = "".join("\t".join(map(str, row)) + "\n" for row in rows)
        self._exchange(encode_query(sql, ()), lines.encode())

    def _exchange(self, request, copy_data=b""):
        self.connect()
        try:
            self._socket.sendall(request)
            return self._read_result(copy_data)
        except OSError as error:
            self.close()
            raise QueryError(CONNECTION_LOST, str(error)) from error

    def _read_message(self):
        header = self._stream.read(5)
        if len(header) == 5:
            length = int.from_bytes(header[1:], "big") - 4
            body = self._stream.read(length)
            if len(body) == length:
                return header[:1], body
        raise ConnectionError("the server closed the connection")

    def _read_result(self, copy_data=b""):
        rows, error = [], None
        while True:
            tag, body = self._read_message()
            if tag == b"D":
                rows.append(decode_row(body))
            elif tag == b"C":
                self.command_tag = body[:-1].decode()
            elif tag == b"E":
                error = decode_error(body)
            elif tag == b"G":
                self._socket.sendall(encode_message(b"d", copy_data) + encode_message(b"c", b""))
            elif tag == b"Z":
                self.is_in_transaction = body != b"I"
                if error:
                    raise error
                return rows

    def _read_challenge(self):
        tag, body = self._read_message()
        if tag == b"E":
            raise decode_error(body)
        return body[4:].decode()

    def _authenticate(self):
        self._read_challenge()
        client_first = f"n=,r={os.urandom(12).hex()}"
        payload = f"n,,{client_first}".encode()
        self._socket.sendall(encode_message(
            b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(payload)) + payload))
        server_first = self._read_challenge()
        fields = dict(field.split("=", 1) for field in server_first.split(","))
        client_key = derive_client_key(unquote(self._url.password), base64.b64decode(fields["s"]),
                                       int(fields["i"]))
        client_final = f"c=biws,r={fields['r']}"
        signature = hmac.digest(hashlib.sha256(client_key).digest(),
                                f"{client_first},{server_first},{client_final}".encode(), "sha256")
        proof = base64.b64encode(bytes(left ^ right for left, right in zip(client_key, signature)))
        self._socket.sendall(encode_message(b"p", client_final.encode() + b",p=" + proof))
