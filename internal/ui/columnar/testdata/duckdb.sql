-- DuckDB 1.5 wrote the files in this folder from this.
copy (
  select 1 id, -0.05::decimal(4,2) as small, 1234567890.12::decimal(18,2) as medium, -12345678901234567890.1234::decimal(38,4) as large, 0.1::float f,
    18446744073709551615::ubigint as unsigned, 'é"' s, null::text as nothing, true paid, '{"a": [1.50]}'::json as lines,
    '2548a16f-0f3b-46cc-a26f-0618874fe0f4'::uuid u, date '1969-12-31' due, time '12:01:02.5' t,
    timestamp '2027-01-10 14:02:00.25' wall, timestamptz '2027-01-10 14:02:00+01' instant
) to 'duckdb.parquet';
copy (select unnest([-1, 2147483646, -1]) n, null::int as "nothing") to 'narrow_deltas.parquet' (parquet_version v2, dictionary_size_limit 0);
copy (select unnest([-1, 2147483647, -1, 5]) n) to 'wide_deltas.parquet' (parquet_version v2, dictionary_size_limit 0);
copy (select unnest([4000000000, 4000000001])::uinteger n) to 'high_deltas.parquet' (parquet_version v2, dictionary_size_limit 0);
copy (select 7 id, 12.50::decimal(4,2) total) to 'total.parquet';
