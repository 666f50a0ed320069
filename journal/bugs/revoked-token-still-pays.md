# A revoked token paid for another 60 s

**Found by** an independent model testing release 0.4.

**How it showed.** A request whose headers preceded the revocation sent its body 45 s later, and was paid. An open poll of the feed also returned later events.

**Cause.** The token was resolved once, from the headers.

**Fix.** A reload cancels every request of a token that is removed or loses a role, in its body or its handler. A cancelled write gets 503, because a part of it may have been sent.

**Test.** `cancel_the_requests_of_a_revoked_token`.
