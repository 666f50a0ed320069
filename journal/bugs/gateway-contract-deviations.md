# Three deviations from the gateway's contract

**Found by** an independent model tester of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A partial posting during an outage had no `write` | The error of the preceding read was returned as it was | It is reported as the write's | `describe_the_write_of_a_partial_posting_during_an_outage` |
| A JSON array was paid as a transfer | A derived `Deserialize` takes fields by position, at any depth | An array is allowed only where the OpenAPI document declares one | `refuse_an_array_in_place_of_an_object` |
| Malformed HTTP got 400 or 431 without a body | Hyper answers before any handler, and has no hook | Its response gets a problem document as it is written | `answer_malformed_http_with_a_problem_document` |

Raising the limit on headers was rejected, because it only moves the case.

**Cost.** A body that contains `[`, such as a batch, is scanned once more.
