# A feed was confirmed without a position

**Found by** an independent model testing release 0.4.

**How it showed.** A gateway started while its link was down, and answered a feed without a cursor with 200. The stream later omitted a transfer that was saved after that answer.

**Cause.** Before its first answered query the gateway knows no cursor, and the feed then started at the first live page.

**Fix.** Without a position the answer is 504, or an `error` event that ends the stream of an `EventSource`. Starting from the request's time was rejected, because no position is estimated from a time.

**Test.** `confirm_no_feed_without_a_position`.
