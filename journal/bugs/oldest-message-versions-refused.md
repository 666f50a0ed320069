# pain.001.001.02 was refused as another message type

**Found by** an independent model testing release 0.4: the documentation promised any version.

**Cause.** The messages of 2006 name their root after the message, and have other elements for agents and accounts.

**Fix.** pain.001.001.02, pacs.008.001.01 and pacs.009.001.01 are rewritten block by block as later versions, and then pass the same checks. The mapping was not checked against the published schemas; an element that it lacks is refused by name. pain.001.001.01 has another structure and stays unsupported.

**Test.** `read_the_versions_whose_root_is_named_after_the_message`.
