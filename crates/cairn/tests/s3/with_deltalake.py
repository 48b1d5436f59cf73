"""Creates, appends to or reads a Delta table. other_clients.py runs it, where `deltalake` is.

A writer commits by putting the next file of the table's log with `If-None-Match: *`. If two could
both succeed, one's rows would be missing.
"""

import json
import sys

from arro3.core import Array, DataType, Table
from deltalake import CommitProperties, DeltaTable, Field, QueryBuilder, Schema, write_deltalake

url, command, *numbers = sys.argv[1:]
if command == "create":
    DeltaTable.create(url, Schema([Field("row", "long")]))
elif command == "append":
    first, count = map(int, numbers)
    # By default it gives up once the other writers have got 15 commits ahead.
    patience = CommitProperties(max_commit_retries=1000)
    for row in range(first, first + count):
        rows = Table.from_pydict({"row": Array([row], DataType.int64())})
        write_deltalake(url, rows, mode="append", commit_properties=patience)
else:
    table = DeltaTable(url)
    found = QueryBuilder().register("t", table).execute("select * from t").read_all()
    print(json.dumps({"version": table.version(), "rows": sorted(found["row"].to_pylist())}))
