"""Cofactorless Ed25519 verification, as in RFC 8032. It handles no secret, so timing does not matter."""

import hashlib

Point = tuple[int, int, int, int]  # extended coordinates X, Y, Z, T

PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, PRIME) % PRIME
BASE_POINT = bytes([0x58] + [0x66] * 31)


def decode_point(encoded: bytes) -> Point | None:
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    x_squared = (y * y - 1) * pow(D * y * y + 1, -1, PRIME) % PRIME
    x = pow(x_squared, (PRIME + 3) // 8, PRIME)
    if x * x % PRIME != x_squared:
        x = x * pow(2, (PRIME - 1) // 4, PRIME) % PRIME
    if y >= PRIME or x * x % PRIME != x_squared or (x == 0 and sign == 1):
        return None
    if x % 2 != sign:
        x = PRIME - x
    return x, y, 1, x * y % PRIME


def encode_point(point: Point) -> bytes:
    inverse = pow(point[2], -1, PRIME)
    x, y = point[0] * inverse % PRIME, point[1] * inverse % PRIME
    return (y | (x % 2) << 255).to_bytes(32, "little")


def add_points(p: Point, q: Point) -> Point:
    a, b = (p[1] - p[0]) * (q[1] - q[0]), (p[1] + p[0]) * (q[1] + q[0])
    c, d = 2 * D * p[3] * q[3], 2 * p[2] * q[2]
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % PRIME, g * h % PRIME, f * g % PRIME, e * h % PRIME


def multiply_point(scalar: int, point: Point) -> Point:
    result = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        result = add_points(result, result)
        if bit == "1":
            result = add_points(result, point)
    return result


def verify(public_key: bytes, message: bytes, signature: bytes) -> bool:
    key, base = decode_point(public_key), decode_point(BASE_POINT)
    commitment, response = signature[:32], int.from_bytes(signature[32:], "little")
    if key is None or base is None or len(signature) != 64 or response >= ORDER:
        return False
    challenge = int.from_bytes(hashlib.sha512(commitment + public_key + message).digest(), "little") % ORDER
    negated_key = (-key[0], key[1], key[2], -key[3])
    return encode_point(add_points(multiply_point(response, base), multiply_point(challenge, negated_key))) == commitment
