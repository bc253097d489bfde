// schema.ts is generated from the API's OpenAPI document by `npm run generate`.
import type { components, operations } from "./schema.js";

/** Every type of the API, by its name in /v1/openapi.json. */
export type Schemas = components["schemas"];

/** A key or a value: a string, or what bytes() returns. */
export type Bytes = Schemas["Bytes"];
/** Unix microseconds on the cluster's clock. It is a string because a number would be rounded. */
export type Timestamp = Schemas["Timestamp"];
/** A timestamp, "now", an age such as "-5m", or a date with a zone. */
export type Time = Schemas["Time"];
export type Txn = Schemas["TxnRequest"];
export type TxnResult = Schemas["TxnResult"];
export type Version = Schemas["KeyVersion"];
export type Row = Schemas["Row"];
export type Change = Schemas["Change"];
export type RewindPlan = Schemas["RewindPlan"];
export type Preview = Schemas["PreviewResult"];
export type Rewind = Schemas["Rewind"];
export type FixPlan = Schemas["FixPlan"];
export type FixPreview = Schemas["FixPreviewResult"];
export type Problem = Schemas["Problem"];

/** The items of each list that a rewind or a preview has. */
export interface RewindLists {
  changes: Change;
  doubtful: Change;
  conflicts: Schemas["Conflict"];
  transactions: Schemas["Transaction"];
  taken_back: Schemas["Transaction"];
}

type WithBytes<Query> = {
  [Name in keyof Query]: Name extends "prefix" | "key" | "start" | "end"
    ? string[] extends Query[Name]
      ? Bytes | Bytes[]
      : Bytes
    : Query[Name];
};

/** The parameters of an operation, in which any key may be binary. */
export type Query<Id extends keyof operations> = WithBytes<NonNullable<operations[Id]["parameters"]["query"]>>;
