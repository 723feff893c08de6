"""A reply is taken whole or not at all, however it is framed."""

import socket
from contextlib import closing

import pytest
from tieline.area.worker.http_connection import Connection

WHOLE = {
    "counted": b"HTTP/1.1 200 OK\r\nContent-Length: 12\r\n\r\nfirst\r\nthen.",
    "chunked": b"HTTP/1.1 200 OK\r\ntransfer-encoding: Chunked\r\n\r\n"
    b"a\r\nfirst\r\nthe\r\n2\r\nn.\r\n0\r\nTrailer: 1\r\n\r\n",
}


def post(reply):
    ours, theirs = socket.socketpair()
    with theirs, closing(Connection(ours)) as connection:
        theirs.sendall(reply)
        theirs.shutdown(socket.SHUT_WR)
        answer = connection.post("/call", "Host: replica\r\n", b"ask", 60)
        sent = b"POST /call HTTP/1.1\r\nHost: replica\r\nContent-Length: 3\r\n\r\nask"
        assert theirs.recv(1000) == sent
        return answer


@pytest.mark.parametrize("framing", WHOLE)
def test_a_reply_that_is_cut_short_anywhere_is_an_error(framing):
    reply = WHOLE[framing]
    assert post(reply) == (200, b"first\r\nthen.")
    for length in range(len(reply)):
        with pytest.raises(ConnectionError):
            post(reply[:length])


@pytest.mark.parametrize("reply", [b"SSH-2.0\r\n", b"HTTP/1.1 200 OK\r\n\r\nuntil the end"])
def test_a_reply_of_no_known_length_is_an_error(reply):
    with pytest.raises(ConnectionError, match="not HTTP"):
        post(reply)
