# Sound Parquet was refused, and damaged Parquet was read

**Found by** an independent test with the format's public test files, and by flipping the bits of a footer.

| How it showed | Cause | Fix |
|---|---|---|
| A key of the metadata without a value, and the old LZ4 codec, were "cut off or damaged". | The library lacked them. | Its version 0.34.3 reads both. |
| So was a page of only nulls, as Spark writes it. | The library gives the codec no bytes, which Snappy, gzip and Brotli refuse. | Those three are wrapped, to give nothing for nothing. |
| So were encryption, LZO and unknown encodings. | Every error of the library had the same words. | Each is looked for in the footer, and named. |
| The timestamps of Spark, Hive and Impala were refused. | INT96 has no annotation. | They are read, without a zone, since the file has none. |
| A flipped bit in the footer of another program's file renamed a column, or made a number a truth value. | A footer has no checksum. | Each row group repeats the names and the types, and the copies are compared. So are a decimal's two counts of places. |
| An export chose `decimal:32` for 1250000.5 and 5.55e-17, and then refused the first. | Widening counted only the places. | A decimal that some first row does not fit becomes `json`. |

We had believed that only Ebb's own files could be checked, since only they list their columns again. The format does that for every writer.

Of the public test files, Ebb reads 52. Arrow gives the same values for 48. One has a JSON column, which Arrow leaves as text, and for the other three Arrow fails and DuckDB agrees with Ebb. The rest are refused for nesting, encryption, a type or a value that JSON lacks, or real damage.

**No fix is possible** for a flipped bit among the values of a file without checksums, as DuckDB writes it. The result is a sound file of other values. The same holds for a flip that hides all of a column's annotations, which turns 12.50 into 1250.

**Cost.** The library no longer checks the size of a wrapped codec's page before it decodes that, which it did not do in 0.32.1 either. An export looks at its first 8 MiB once more.

**Tests.** `TestPageOfNullsNeedsNoBytes`, `TestSoundFileIsRefusedWithItsCause`, `TestTimestampsOfSparkAreRead`, `TestNoFlippedBitInAnothersFooterRenamesAColumn` and `TestChosenTypeHoldsTheFirstRows`. `TestFlippedBitInParquetWithoutChecksumsIsNotNoticed` shows what is left.
