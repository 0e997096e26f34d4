# Enrolment and renewal

## Problem

A new machine has no certificate and an expired one has no valid one, so neither can open a link. The
root key must be able to stay offline, and a node has one UDP port.

## Options

| Option | Outcome |
|---|---|
| HTTPS on the office | Rejected: a second port and a second kind of certificate |
| A temporary identity in the token, then a stream | Rejected: its holder would be a member before enrolling, and expired machines would need another path |
| **One datagram each way, outside any link** | Chosen. Names, public keys and certificates are not secret, so a MAC under the token's secret and the certificate's own signature suffice. Renewal before and after the expiry is the same code |

## Decisions

- **Single use is per office.** The token names the office that stores it, so no consensus is needed.
  The use is on disk before the reply, and a repeated request gets the same certificate.
- **Who signs.** With no intermediate by default, nothing would renew and `ca invite` would fail on
  a mesh set up with the documented commands. With one in every office, any of 40 machines could pass
  any allow list. So the first office gets one.
- **Offices last 10 years.** An intermediate cannot sign another office, so a one-year office
  certificate would expire with the root offline.
- **180 days of grace.** It brings back a laptop without help. The price is that expiry alone does
  not remove a member.

[fail_closed_membership.md](fail_closed_membership.md) later replaced the per-office uses and the MAC.

## A bug that only the process test found

A node that started with an expired certificate renewed it within a second, but had no link a minute
later. Its unanswered hello holds the credential, and is retransmitted unchanged until the link
expires after 75 s. A renewal now abandons unanswered hellos.
