"""The nonces of a submission's batches."""

from itertools import islice

from hinterland.signing import generate_nonces


def test_nonces_have_one_prefix_a_wrapping_sequence_number_and_a_random_suffix():
    nonces = list(islice(generate_nonces(), 2**16 + 1))
    assert {(len(nonce), nonce[:8]) for nonce in nonces} == {(16, nonces[0][:8])}
    assert [nonces[index][8:10].hex() for index in (0, 1, 256, -2, -1)] == ["0000", "0001", "0100", "ffff", "0000"]
    assert nonces[-1] != nonces[0]
    assert next(generate_nonces())[:8] != nonces[0][:8]
