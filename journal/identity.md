# Identity, revocation and setup keys

## Problem

A credential is in every packet of a cold first flight, so its size is taken from each packet's
payload. The root key must be able to stay offline. Replicas must agree on revocations without a
master, whatever the clocks say.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Certificate format | X.509; a fixed binary layout | Binary. A credential for `home-17` in two groups is 193 bytes, of which 160 are one key and two signatures. X.509 was not built: it adds a DER parser before authentication |
| Size limit | On the encoded certificate; on its names | Names (135 bytes). The first version limited the encoding to 416 bytes. That let the root issue a certificate that no intermediate could renew, since the intermediate adds up to 170 bytes, and the failure would have appeared a year later |
| Not-before | Enforce; enforce with a margin; ignore | Ignore. Any margin locks out a machine whose clock was reset to 1970 |
| `issued_at` on renewal | The renewal time; the enrolment time | Enrolment. Otherwise a member that renews at an office which the revocation has not reached yet escapes it |
| Intermediate for every office | By default; on request | On request. Forty online keys that can sign any name would make each office equal to the root |
| Revocations by a revoked intermediate | Keep; refuse new ones only; remove all | Remove all. Keeping them lets a stolen office revoke the mesh for ever. Refusing only new ones makes the set depend on arrival order, so digests never match |
| Retiring the previous setup key | Its own overlap timer; at the next rotation | Next rotation: one timer, and a record stays usable through two rotations. Early data is exposed to a memory disclosure for three intervals, about 18 h |
| Full setup table | Evict; refuse | Refuse, after rotating early at half full. Eviction would allow a second delivery |

## Cost

`crypto_benchmark` (`ninja crypto_benchmark`), one run on a busy AMD EPYC with OpenSSL 3.0:

| Operation | 40 bytes | 1,400 bytes |
|---|---|---|
| Seal | 0.49 us | 0.92 us |
| Open | 0.45 us | 1.00 us |
| Link MAC | 0.05 us | 0.70 us |

A handshake costs 570 us for both sides together, and one signature check 77 us. In a profile of the
40-byte seal, 30% is OpenSSL 3.0 looking up the nonce size and the tag as named parameters, which
the EVP interface cannot avoid. A link MAC over a whole packet costs most of what its encryption
does.
