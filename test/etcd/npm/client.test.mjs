// Runs the etcd3 client against the cluster that TestNpmClient has started.
import assert from 'node:assert/strict';
import { on } from 'node:events';
import { readFileSync } from 'node:fs';
import { after, test } from 'node:test';
import etcd3 from 'etcd3';

/**
 * @param {string} name
 * @returns {string}
 */
function setting(name) {
  return process.env[name] ?? assert.fail(`${name} is not set: run this through go test`);
}

// TLS in Node.js wants a name, not an address.
const hosts = setting('EBB_ENDPOINTS').split(',').map((address) => address.replace('127.0.0.1', 'https://localhost'));

/**
 * @param {Partial<etcd3.IOptions>} options
 * @returns {etcd3.Etcd3}
 */
function connect(options = {}) {
  return new etcd3.Etcd3({
    hosts,
    credentials: { rootCertificate: readFileSync(setting('EBB_CA')) },
    auth: { username: 'root', password: setting('EBB_TOKEN') },
    ...options,
  });
}

const client = connect();
after(() => client.close());

test('puts, gets and deletes across ranges', async () => {
  const first = await client.put('a/1').value('old');
  await client.put('a/8').value('other');
  assert.equal((await client.put('a/1').value('new').getPrevious()).value.toString(), 'old');
  assert.deepEqual(await client.getAll().prefix('a/').strings(), { 'a/1': 'new', 'a/8': 'other' });
  assert.deepEqual(await client.getAll().prefix('a/').sort('Key', 'Descend').limit(1).keys(), ['a/8']);
  assert.equal(await client.getAll().count(), 2);
  // A revision survives being a JavaScript number.
  assert.equal(await client.get('a/1').revision(Number(first.header.revision)).string(), 'old');
  assert.equal((await client.delete().prefix('a/')).deleted, '2');
  assert.equal(await client.get('a/1').string(), null);
});

test('a transaction creates a key once', async () => {
  const create = () => client.if('b', 'Create', '==', 0).then(client.put('b').value('mine')).else(client.get('b')).commit();
  assert.equal((await create()).succeeded, true);
  const second = await create();
  assert.equal(second.succeeded, false);
  assert.equal(second.responses[0].response_range.kvs[0].value.toString(), 'mine');
});

test('STM loses no update', async () => {
  const transfer = () =>
    client.stm({ retries: 1000 }).transact(async (tx) => {
      const from = (await tx.get('a/from').number()) ?? 0;
      const to = (await tx.get('c/to').number()) ?? 0;
      await Promise.all([tx.put('a/from').value(from - 1), tx.put('c/to').value(to + 1)]);
    });
  await Promise.all(Array.from({ length: 12 }, transfer));
  assert.deepEqual([await client.get('a/from').number(), await client.get('c/to').number()], [-12, 12]);
});

test('errors have their own classes', async () => {
  await assert.rejects(client.get('b').revision(1).string(), etcd3.GRPCOutOfRangeError);
  await assert.rejects(client.put('b').value('').lease('7').exec(), etcd3.EtcdLeaseInvalidError);
  await assert.rejects(client.leaseClient.leaseGrant({ TTL: 10 }), etcd3.GRPCNotImplementedError);
  const stranger = connect({ auth: { username: 'root', password: 'guess' } });
  await assert.rejects(stranger.get('b').string(), etcd3.EtcdAuthenticationFailedError);
  stranger.close();
});

test('watches a prefix, from now and from a revision', async () => {
  /**
   * @param {etcd3.Watcher} watcher
   * @returns {Promise<string[]>} its first three events
   */
  async function threeEvents(watcher) {
    /** @type {string[]} */
    const seen = [];
    for await (const [response] of on(watcher, 'data')) {
      for (const event of /** @type {etcd3.IWatchResponse} */ (response).events) {
        seen.push(`${event.type} ${event.kv.key} ${event.prev_kv?.value ?? ''}>${event.kv.value}`);
      }
      if (seen.length >= 3) break;
    }
    await watcher.cancel();
    return seen;
  }
  const want = ['Put w/1 >a', 'Put w/1 a>b', 'Delete w/1 b>'];
  const live = threeEvents(await client.watch().prefix('w/').withPreviousKV().create());
  const first = await client.put('w/1').value('a');
  await client.put('x').value('elsewhere');
  await client.put('w/1').value('b');
  await client.delete().prefix('w/');
  const past = threeEvents(client.watch().prefix('w/').withPreviousKV().startRevision(first.header.revision).watcher());
  assert.deepEqual(await Promise.all([live, past]), [want, want]);
});

test('a write whose outcome is unknown is not sent again', async () => {
  /** @type {Map<string, number>} */
  const sends = new Map();
  const counting = connect({
    hosts: hosts[0],
    defaultCallOptions: (context) => {
      if (context.method !== 'put') return {};
      const key = String(context.params.key);
      sends.set(key, (sends.get(key) ?? 0) + 1);
      return { deadline: Date.now() + 3000 };
    },
  });
  /** @param {string} key */
  const put = (key) => counting.put(key).value('').exec();
  const prefixes = ['a/1', 'a/3', 'a/5', 'a/7', 'b', 'c'];
  await Promise.all(prefixes.map(put));

  /** @param {NodeJS.Signals} signal */
  const signalMajority = (signal) => setting('EBB_MAJORITY').split(',').forEach((pid) => process.kill(Number(pid), signal));
  // Writers keep a put in flight in every range, and stop at their first failure.
  const failures = prefixes.map(async (prefix) => {
    for (let n = 0; ; n++) {
      const key = `${prefix}/${n}`;
      try {
        await put(key);
      } catch (error) {
        return { key, error };
      }
    }
  });
  signalMajority('SIGSTOP');
  const unknown = (await Promise.all(failures)).filter(({ error }) => error instanceof etcd3.GRPCDataLossError);
  signalMajority('SIGCONT');
  counting.close();
  assert.ok(unknown.some(({ key }) => sends.get(key) === 1), `no put ended as unknown after one send: ${JSON.stringify([...sends])}`);
  unknown.forEach(({ error }) => assert.equal(etcd3.isRecoverableError(/** @type {Error} */ (error)), false));
});
