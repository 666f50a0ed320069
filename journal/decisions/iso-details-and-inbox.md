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
That alone was too little: with one 512 KiB query after the other, a feed of 14,600 payments a second at 20 ms was 6 s behind after 15 s. With the queries in parallel it kept up with 18,900 a second,
0.5 s behind. These are single runs on a shared machine, whose load average fell from 179 to 85 between them.

## Times

One run each, with the optimized dev profile, seven replicas without delay, and a load average of 230 on 32 cores. They show proportions, not limits.

| Command | 1 payment | 100,000 |
|---|---|---|
| `submit` of a pacs.008 | 0.10 s | 6.4 s, of which parsing takes 3.8 s |
| `inbox` of pacs.008; with camt.054 | 0.16 s; 0.17 s | 8.6 s; 15.2 s |
| `feed`; camt.053; CSV statement | 0.17 s; 0.11 s; 0.10 s | 4.6 s; 8.3 s; 4.5 s |

10,000 returns took 2.1 s, and 20,000 answers 1.1 s. The public SEPA sample has 394 bytes of details, and the largest CBPR+ sample 5,770.

## pain.001

A reader of its own would have repeated every check of pacs.008. Each transaction is rewritten as a pacs.008's and read again instead, at the cost of parsing it twice.
Hashing the debtor's account into the id would separate customers with equal `MsgId`s, but a respelled account would then pay twice, where the plain rule only rejects. No schema of pain.001 was at hand.
