# A resumed gateway paid cancelled requests behind a full TCP window

**Found by.** A tester, on real processes with a shaped link.

**How it showed.** 20 transfers and a batch were sent to a paused gateway and cancelled. After 20 final 404s from another gateway, the resumed one paid all 20.

**Cause.** The batch filled the receive buffer, so the resets and the FIN waited in the caller's kernel. The gateway dated a write by the time at which it saw no cancellation.

**Fix.** The writes of a connection that has seen a pause are [dated before the pause](../decisions/final-not-found.md#a-cancellation-that-has-not-arrived), and the gateway closes that connection.

**Test.** `processes/gateway_connections.rs`: `pay_no_request_that_may_have_waited_for_its_lifetime_and_pay_its_resend`.
