# ISO 20022 elements as details, and an inbox that trusts only the ledger

## Problem

A receiver got an amount and a reference, and could not tell which customer to credit. The ledger now carries up to 8 KiB of encrypted bytes per payment.
What goes into them, and how does the receiver get a message that is both complete and valid?

## The encoding

| Option | Result |
|---|---|
| The XML, deflated | About twice the size for ordinary payments, by an earlier estimate, and a compressor on every payment |
| A fixed record of parties and remittance | Drops whatever it has no field for, which is cutting |
| **The element tree, with a dictionary of 291 names** | Chosen. It is written while the block is read, so reading builds no tree |

The first version set the flag `has_children` in the lowest bit of a varint, assuming LEB128. The project's varint keeps its length there, and the round-trip test failed.

## Validity

The reader accepts any version of a message, in any order, with identifiers over 35 characters, and another member can put any bytes into details.

- Forwarding the tree as it is gives invalid documents, and camt.053 embeds parties of a 2019 type whatever the source version was.
- Refusing invalid messages at the sender breaks files that earlier releases paid, and does not bind a sender that uses the SDK.
- **Chosen:** a table of the schemas' types orders the children and moves what does not fit into `SplmtryData`. One function serves every outgoing message.

The sender also chooses the amount, the agents and the ids that the details state. A receiver that books from the XML would credit a stated million for a transferred cent,
so the inbox takes those from the record. That rule also settles shared `TxId`s and batches: the identifiers in the inbox always derive the ledger's id, and an answer needs no search.
`OrgnlClrSysRef` was rejected as the key, because reports have always put the sequence number there, and no query finds a record by it.

Listing leftovers by path multiplies them: 8 KiB of nested names and one-letter leaves would have become megabytes, for each of 4,000 records in a page.
Paths now end at 160 bytes, details are decoded 512 KiB at a time, and a page of the inbox ends at 16 MiB.

## The plain reference

Releases stored `EndToEndId` and `Ustrd` in the clear, and `Ustrd` often has names. With details only `EndToEndId` stays. Feeds and statements join the two again, so their readers see no change
while the details are retained. A resend across the upgrade conflicts in the ledger, and the existing look-up of conflicts then gives its first outcome.

A bank of an upgraded network has no key until it starts a gateway. Refusing payments to it would stop banks that work today, so they are sent as before, and the report says so.

## Offers

The checks that a status belongs to the right payment all ask whether a write has settled. Teaching each a third state would have touched five modules.
Instead `offered` passes through them as settled, and one last step replaces each resulting `ACSC` with the offer's state.

A live feed gets a page every 10 ms, and details take a round trip. Read page by page, it would fall behind for good, so the reader takes all pages that have arrived.

## pain.001

A reader of its own would have repeated every check of pacs.008. Each transaction is rewritten as a pacs.008's and read again instead, at the cost of parsing it twice.
Hashing the debtor's account into the id would separate customers with equal `MsgId`s, but a respelled account would then pay twice, where the plain rule only rejects. No schema of pain.001 was at hand.
