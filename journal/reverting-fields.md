# Reverting fields

## The problem

A rewind switches whole writes. In a billing service that reads and puts whole documents, a script blanked the address of 200,000 invoices, 200 to a transaction, while payments and reminders went on.
One later payment holds a whole batch in force, so every rewind was wrong in one way or the other:

| Repair | Still blank | Good writes lost |
|---|---|---|
| The default | 172,000 | 0 |
| `--dependents cut` | 3,229 | 0 |
| `--dependents undo`, which the preview advised | 0 | 1,933 payments, 1,687 reminders |

The store sees only whole values, so the question is what can be told from them about each writer's meaning.

## The rule

It is at the top of `storage/revert`. A model came first. Its store sees only documents, while its reference knows what each transaction meant and replays the meanings of those that still count.
It played 20,000 random histories of writes, fixes, rewinds and undos for each of these ideas:

| Idea | What broke it |
|---|---|
| A three-way merge of the value before, the bad one and the present one | It overwrites a good writer who changed the field away from the bad value and back. So every later write is compared, and not only the last. |
| An earlier fix is like any later write | A second run refunds twice. So a fix holds every field of the keys that it puts. |
| Skip the documents that the fix leaves as they are, or revert a transaction that only added | Nothing then holds the transaction, and a later rewind or fix reverses its adds again. |
| A change to an additive field holds nothing | It must hold the document's creation. |
| Guard the commit by the values that were read | It applies after a rewind has repaired the key already. So it goes by versions. |
| Store the merged value in a rewind's marker | The next rewind replays a whole value, and the damage returns. |
| A marker, with every later rewind replaying by field | It passes, and would be far quicker. But merging JSON would become part of the disk format, and undo would need a new rule. |

Three kinds of good write defeat every rule, and the promises state them: one that deliberately sets a field to the value that it has, one that derives a field from a bad one, and one that sets an additive amount outright.

`TestRevertsEqualTheReplayOfWhatStays` is that model's reference against the real code. It fails within 0.5 s if a fix stops holding every field, or a later put stops holding a creation.
It does **not** fail if a later change to a field stops holding an earlier one, since the later value wins either way. Only the table of `TestOneKey` shows that such a transaction stays whole and is listed.

## What the model did not have

| Case | Choice | Why |
|---|---|---|
| A later writer in another language saves the document again | Fields are compared by meaning: escapes, order, spacing and the notation of numbers do not count. | By bytes, each such save would be a conflict in every field that it respelled. |
| The bad write turned `1200` into `1200.0` | It is put back, but holds nothing and is held by nothing. | By meaning alone it would never be repaired. As a full change, a bad writer that drops trailing zeros would conflict with every later change of a price. |
| An object has a name twice | It has no fields, and is listed. | Parsers disagree about which one counts, so no edit is right for all readers. |
| A chosen put that changed nothing | It is no part of its transaction. | A migration that rewrites three million rows and alters a thousand would otherwise cost three million puts. If the rest of its transaction is adds, that is left to a rewind, so nothing is reversed twice. |
| An additive amount that was absent | It counts as zero, as for an add. A deletion is never relative. | `(get(key) or 0) + amount` is how balances are written. |
| `--field` | Each key is decided by itself, by default. | The transaction is divided anyway. With 1% of addresses edited since, 87% of batches of 200 have a true conflict. |

## Computing the value

My first plan was the model's: undo each chosen put from the newest, in the present document. With adds, relative puts and deletions mixed, each pair of kinds needed a case.
The rule guarantees something simpler. After the first change that goes, only relative changes can stay. So each field becomes what was beneath that first change, plus the relative changes that stay, and the same holds for the value as a whole.
If none stays, the old bytes come back exactly, and no arithmetic is done.

A link from each write to the nearest earlier writes that it holds stands for all the others. That keeps the links linear in the length of a busy key's history.

## Editing JSON

| Option | Verdict |
|---|---|
| Decode into a map, and encode again | It reorders fields, and changes spacing and escapes. |
| `tidwall/sjson` with `gjson`, or `buger/jsonparser` | Not tried. They address a field by a path and search the text again for each, while a revert must compare all the fields of two documents. [The filters](filters-and-sums.md) passed over the same family because its idea of validity and of repeated names would have to be checked, and a fix must agree with a filter about both. |
| `jsontext`, member by member | The filters measured 1.2 µs for a document, against 0.5 for their own scanner. |
| **That scanner, with an object as a list of slices of its text** | Chosen. It moved to `base/document`. Edits are fuzzed against `encoding/json`. |

Reverting one field of a 300-byte invoice with three versions takes 3.4 µs and no allocation (`BenchmarkRevertAField`, on a busy machine). Three quarters of that is parsing the three versions. Three million take 10 s of one core.

## Money in `--set`

Expressions already had exact decimals, so the danger was not binary rounding. It was `tax=value.net / 5` writing 246.8 into a field of cents, which a service then reads as a float.

| Option | Verdict |
|---|---|
| Round to the field's places | It chooses a rule of rounding for someone's taxes, unasked. |
| Refuse any fraction in a field that is whole | A JavaScript writer stores 12.00 as 12, so it could not be given 12.5. |
| **A product or a quotient may not have more places than the field has now, unless it passes through `int` or `round`** | Chosen. Sums, literals and copies cannot invent places, so they are free. |

A fifth of such rows come out whole by luck. So with `--yes`, one row without a result stops the whole fix.

The first version took 14.8 µs and 14 allocations for a row, mostly in dividing to 100 digits. A division that comes out within 64 bits now skips that: 4.2 µs and 5 allocations, which are CEL's.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

No add is taken back twice. So once a repair has cut a transaction whose adds a fix reverted, Ebb refuses any filtered repair that could take them back again, or bring the fix back. Undo the repair that cut, or the fix.

| Reason in JSON | Meaning | What to do |
|---|---|---|
| `overwritten` | A later write changed the same field, or the whole value. For a draft, a key was written after it was read. | To overrule that write, use `--set`. |
| `with_transaction`, `too_large` | Its transaction stays because of another key, or does not fit with those that share its keys. | If the keys are unrelated, add `--dependents cut`. |
| `outside` | Its transaction also wrote outside the spans, or to an erased key. | Use `--all`, or `--dependents cut`. |
| `earlier_fix` | A fix has written the key since, and may have made this change already. | Undo that fix, and name all the fields and tags in one. [That was harmful.](bugs/remedy-for-an-earlier-fix-damaged-again.md) |
| `only_adds` | Nothing would show that the add had been reverted. | Rewind it after the fix, without cutting, or use a draft. |
| `no_fields`, `not_json` | The write created or deleted the document, or it is no JSON object. | Use `--set`, a rewind or a draft. |
| `not_number`, `unjudged` | An amount would overflow, or an expression has no result. | The listing has the error. |
| `partly_rewound`, `erased_key`, `left_key` | A rewind has cut the transaction, or a key is erased or always left. | |
| `not_written` | What held the transaction was taken back just before the commit. | Run it again. |
