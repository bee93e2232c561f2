"""The nodes and delays of the tests with late handshakes."""

FRONT = "us-east-front-0"
STORE = "us-east-store-1"
PROOF_BYTES = 32
# Less than the handshake timeout of 5 s.
PROOF_DELAY_S = 4.5
