openapi: 3.0.3
info:
  title: pairstore manager
  version: '1'
  description: >
    x-role is the lowest role that may call an operation; tokens.md has the roles, and the requests
    that no token may send while snapshots are locked. A request body is a JSON object of at most
    64 KiB, with a Content-Length and no encoding. The manager closes the connection after each
    response.
security:
  - bearerToken: []
paths:
  /v1/health:
    get:
      summary: Check that this manager is running
      x-role: anonymous
      security: []
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/process:
    get:
      summary: Describe the process of this manager
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Process'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/process/restart:
    post:
      summary: Begin to check this manager's program file, and then to execute it
      x-role: operator
      responses:
        '200':
          description: The process before its restart
          content: {application/json: {schema: {$ref: '#/components/schemas/Process'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/routes:
    get:
      summary: List the routes that this manager serves
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/RouteList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: List the volumes of all pools that answer
      parameters:
        - {name: match, in: query, schema: {type: string}, description: 'A shell pattern of names'}
        - {name: label, in: query, schema: {type: string}, description: 'KEY or KEY=VALUE, separated by commas; all must match'}
        - {name: pool, in: query, schema: {type: string}, description: 'A pool or a pair'}
        - {name: host, in: query, schema: {type: string}, description: 'A host to which they are mapped'}
        - {name: start, in: query, schema: {type: string}, description: 'The member next of the previous page'}
        - {name: limit, in: query, schema: {type: integer, minimum: 1}, description: 'Of one page, which can be shorter. Without it, there is one page.'}
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/VolumeList'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Create a thin volume
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewVolume'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Volume'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: Show a volume
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Volume'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Delete a volume, which can be undeleted for a time, and keep its snapshots
      x-role: operator
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: '#/components/schemas/Deletion'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/VolumeDeletion'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/location:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
    get:
      summary: Tell a host where to find a volume or VOLUME@SNAPSHOT
      x-role: host
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Location'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/locations:
    get:
      summary: Tell a host where to find the pools of the member pairs
      x-role: host
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/LocationList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/size:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    put:
      summary: Grow a volume
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewSize'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Volume'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/limits:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    patch:
      summary: Change the given limits of a volume
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Limits'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Volume'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/reserved:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    put:
      summary: Guarantee space for the whole size of a volume, or end that guarantee
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Reservation'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Volume'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/clones:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Clone a volume or VOLUME@SNAPSHOT in its pool
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewClone'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Volume'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/refresh:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Replace the contents of a clone by another snapshot of its origin
      x-role: administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CloneRefresh'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Volume'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/labels:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    patch:
      summary: Set or remove labels of a volume
      x-role: operator
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/LabelChanges'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Volume'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/rename:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Rename a volume that has no writer, and its snapshots
      x-role: operator
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/NewName'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Volume'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/host-groups/{group}:
    parameters:
      - $ref: '#/components/parameters/Name'
      - {name: group, in: path, required: true, schema: {type: string}}
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    put:
      summary: Map a volume to the present and future hosts of a group
      x-role: operator
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/NewMapping'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Unmap a volume from a host group and its hosts
      x-role: operator
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/GroupUnmapping'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/hosts/{host}:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/Host'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    put:
      summary: Map a volume or VOLUME@SNAPSHOT to a host
      x-role: operator
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: '#/components/schemas/NewMapping'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Revoke a mapping
      x-role: operator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/shared:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    put:
      summary: Set whether several hosts may write a volume
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Sharing'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/writer:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    put:
      summary: Fence the writing host, and give the writer claim to another
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Writer'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/unfence:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Let new processes of a fenced writer attach and write
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Unfence'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/volumes/{name}/persistent-reservation:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    delete:
      summary: Remove the SCSI or NVMe reservation and all registered keys
      x-role: operator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/deleted-volumes:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: List the volumes that can be undeleted, by name and then by the time of deletion
      parameters:
        - {name: volume, in: query, schema: {type: string}, description: Only those that had this name}
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/VolumeList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/deleted-volumes/{uuid}:
    parameters:
      - $ref: '#/components/parameters/Uuid'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    delete:
      summary: Purge a deleted volume
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/deleted-volumes/{uuid}/undelete:
    parameters:
      - $ref: '#/components/parameters/Uuid'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Restore a deleted volume
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Undeletion'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Volume'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/hosts:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: List the registered hosts
      parameters:
        - {name: match, in: query, schema: {type: string}, description: 'A shell pattern of names'}
        - {name: label, in: query, schema: {type: string}, description: 'KEY or KEY=VALUE, separated by commas; all must match'}
        - {name: group, in: query, schema: {type: string}, description: 'A host group'}
        - {name: start, in: query, schema: {type: string}, description: 'The member next of the previous page'}
        - {name: limit, in: query, schema: {type: integer, minimum: 1}, description: 'Of one page, which can be shorter. Without it, there is one page.'}
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/HostList'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Register a host, whose host file `pairstore host export` then writes
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewHost'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Host'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/hosts/{name}:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
    get:
      summary: Show a host
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Host'}}}
        default: {$ref: '#/components/responses/Error'}
    patch:
      summary: Change the NVMe or iSCSI identity of a host
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/InitiatorIdentity'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Host'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Revoke a host and remove its mappings
      x-role: administrator
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: '#/components/schemas/HostDeletion'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/hosts/{name}/credential:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
    post:
      summary: Replace the credential of a host
      x-role: operator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Host'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/hosts/{name}/labels:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    patch:
      summary: Set or remove labels of a host
      x-role: operator
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/LabelChanges'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Host'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/hosts/{name}/group:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    put:
      summary: Move a host to a group, whose volumes replace its former group's
      x-role: operator
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/HostGroup'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Host'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/hosts/{name}/secrets:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
    post:
      summary: Show a host with the secrets of its host file
      x-role: operator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Host'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/hosts/{name}/overlap:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
    post:
      summary: Give a host a new credential, and keep the old one valid
      x-role: operator
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                duration_seconds: {type: integer, minimum: 1, description: 'Default: no limit'}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Host'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Revoke the older of a host's two credentials
      x-role: operator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Host'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/snapshots:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: List the snapshots of all pools that answer, by VOLUME@NAME
      parameters:
        - {name: volume, in: query, schema: {type: string}, description: Only this volume's snapshots}
        - {name: start, in: query, schema: {type: string}, description: The previous page's `next`}
        - {name: limit, in: query, schema: {type: integer, minimum: 1}, description: 'Of one page, which can be shorter. Without it, there is one page.'}
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/SnapshotList'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Snapshot volumes of one pool at one point
      x-role: backup
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewSnapshots'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/snapshots/lock:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Lock snapshots, or extend their locks
      x-role: backup
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SnapshotLock'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/snapshots/restore:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Roll volumes of one pool back to a snapshot
      x-role: administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Restoration'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/snapshots/delete:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Delete snapshots, if all of them exist and none is locked
      x-role: backup
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SnapshotSet'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: List the volume groups
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/GroupList'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Create a group of volumes of one pool
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewGroup'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{name}:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: Show a group
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Group'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Delete a group and keep its volumes
      x-role: operator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{name}/add:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Add volumes to a group and its schedules
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/GroupChange'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{name}/remove:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Remove volumes from a group and its schedules
      x-role: administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/GroupChange'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/schedules:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: List the snapshot schedules
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/ScheduleList'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Create a schedule for volumes of one pool
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewSchedule'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/schedules/{name}:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    delete:
      summary: Delete a schedule and keep its snapshots
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/remotes:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: List the other clusters
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/RemoteList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/remotes/{name}:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    put:
      summary: Add or replace the credential for sending to another cluster
      x-role: administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RemoteCredential'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Forget the credential for sending to another cluster
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/remotes/{name}/credential:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Issue the credential with which another cluster sends replicas here
      x-role: administrator
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/RemoteExport'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/RemoteCredential'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Revoke the credential with which another cluster sends replicas here
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/replications:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: List the replications, with their lags
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/ReplicationList'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Start to replicate volumes of one pool
      x-role: administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewReplication'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Replication'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/replications/{name}:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: Show a replication
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Replication'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: End a replication in this cluster and keep its volumes
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/replications/{name}/add:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Add volumes, at the source
      x-role: administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ReplicatedVolumes'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Replication'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/replications/{name}/remove:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Remove volumes, at the source
      x-role: administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ReplicatedVolumes'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Replication'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/replications/{name}/test:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Clone the volumes of a replica at one point
      x-role: operator
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/NewReplicaTest'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/ReplicaTest'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/replications/{name}/promote:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Put a replica into service, and refuse its source
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Replication'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/replications/{name}/reverse:
    parameters:
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
      - $ref: '#/components/parameters/IdempotencyKey'
    post:
      summary: Take the volumes out of service, and begin to make them the remote's replica
      x-role: administrator
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/Reversal'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Replication'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/pairs:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
    get:
      summary: List the pairs of the cluster file
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/PairList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/pairs/{name}:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
    put:
      summary: Start placing volumes on a running pair of the cluster file
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Stop using a drained pair
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/PairRemoval'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/pairs/{name}/drain:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
    post:
      summary: Stop placing volumes on a pair, and list the volumes to move away
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/DrainPlan'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/pools/{name}:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - $ref: '#/components/parameters/Name'
      - $ref: '#/components/parameters/RequestTimeout'
    put:
      summary: Create a pool of the cluster file on its running nodes, unless it exists
      x-role: administrator
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/NewPool'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/PoolCreation'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/moves:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - $ref: '#/components/parameters/RequestTimeout'
    get:
      summary: List the moves that have not ended
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/MoveList'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Begin to move volumes of one pool, or return the equal move in progress
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewMove'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Move'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/moves/{id}:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - {name: id, in: path, required: true, schema: {type: string}}
      - $ref: '#/components/parameters/RequestTimeout'
    get:
      summary: Show a move, also after it has ended
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Move'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Cancel a move before its cutover
      x-role: operator
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: '#/components/schemas/MoveCancellation'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalog/rebuild:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - $ref: '#/components/parameters/RequestTimeout'
    post:
      summary: Correct the catalog from the contents of the pools
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/PairList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/tokens:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
    get:
      summary: List the named tokens
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/TokenList'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Create a token, whose value only this response contains
      x-role: administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewToken'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/CreatedToken'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/tokens/{name}:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - $ref: '#/components/parameters/Name'
    delete:
      summary: Revoke a token, and those that descend from it
      x-role: administrator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Revocation'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/attachments:
    parameters:
      - $ref: '#/components/parameters/RequestTimeout'
    post:
      summary: Map snapshots, or as an operator also volumes, to the token's own host, and return its credential
      x-role: backup
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Attachment'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/HostCredential'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/audit:
    parameters:
      - {name: since, in: query, schema: {type: string, format: date-time}}
      - {name: until, in: query, schema: {type: string, format: date-time}, description: Exclusive}
      - {name: principal, in: query, schema: {type: string}}
      - {name: text, in: query, schema: {type: string}, description: A part of the record}
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      - {name: scope, in: query, schema: {type: string, enum: [cluster, manager], default: cluster}}
    get:
      summary: List the newest audit records of all managers and controllers, in chronological order
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/AuditRecords'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/relay/commands:
    post:
      summary: For the command line. Check and record a command that will send changes to nodes
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RelayedCommand'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/relay/queries:
    post:
      summary: For the command line. Send up to 256 queries to nodes
      x-role: read-only
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RelayedCalls'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/RelayedResults'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/relay/changes:
    post:
      summary: For the command line. Send one change to a node, if the token's role suffices for it
      x-role: operator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RelayedCalls'}}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/RelayedResults'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/session:
    get:
      summary: Describe the request's token
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Token'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/status:
    get:
      summary: Report ownership, takeover readiness and load
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/ClusterStatus'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/balance:
    get:
      summary: Plan the moves that relieve nearly full pools and overloaded pairs
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/BalancePlan'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/host-paths:
    get:
      summary: The document of `pairstore host paths --json`. See host-paths.md.
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {type: object, required: [hosts, unknown_pools]}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/devices:
    get:
      summary: The document of `pairstore disk devices --json`. See devices.md.
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {type: object, required: [devices, errors]}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/events:
    parameters:
      - {name: pair, in: query, schema: {type: string}}
      - {name: type, in: query, explode: false, schema: {type: array, items: {type: string}}}
      - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 10000, default: 200}}
    get:
      summary: List the newest events, in chronological order
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/EventList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/top:
    parameters: &top_parameters
      - {name: scope, in: query, schema: {type: string}, description: A pair or a pool}
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
    get:
      summary: List the busiest volumes and hosts
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Top'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/top/metrics:
    parameters: *top_parameters
    get:
      summary: The same figures in Prometheus's text format
      x-role: read-only
      responses:
        '200':
          description: Success
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/controllers/{name}/takeover:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - $ref: '#/components/parameters/Name'
    post:
      summary: Move a controller's pools to its partner
      x-role: operator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/FailoverResults'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/controllers/{name}/giveback:
    parameters:
      - $ref: '#/components/parameters/IdempotencyKey'
      - $ref: '#/components/parameters/Name'
    post:
      summary: Return a controller's home pools to it
      x-role: operator
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/FailoverResults'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/controllers/{name}/measure:
    parameters:
      - $ref: '#/components/parameters/Name'
    post:
      summary: Saturate a controller, and store its capacity for balancing
      x-role: operator
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                duration_seconds: {type: integer, minimum: 1, maximum: 10, default: 10}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [capacity_writes_per_second]
                properties:
                  capacity_writes_per_second: {type: number}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer}
  parameters:
    Name: {name: name, in: path, required: true, schema: {type: string}}
    Host: {name: host, in: path, required: true, schema: {type: string}}
    Uuid: {name: uuid, in: path, required: true, schema: {type: string, format: uuid}, description: 'A deletion_id, or a UUID that only one deleted volume has'}
    RequestTimeout:
      name: Request-Timeout
      in: header
      description: How long to wait for each answer of a pool, at most 2m.
      schema: {type: string, default: 15s}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >
        A request that is not a GET has one outcome. For at least a day after a response with a status
        below 500, the same request with the same key gets that response again and has no effect.
        Never reuse a key for a new request. The runbook lists what a restore of etcd can lose.
      schema: {type: string, maxLength: 128}
  responses:
    Error:
      description: >
        400, 411 or 413 for a malformed request, 401 for an invalid token, 403 for too low a role,
        404, 409 for a conflict with the current state, and 503 or 504 if a pool or etcd does not
        answer. After the last two, a change may or may not have been applied.
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}
  schemas:
    Empty: {type: object, additionalProperties: false}
    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code:
          type: string
          enum: [invalid_argument, permission_denied, not_found, already_exists, failed_precondition,
                 read_only, limit_exceeded, no_space, unavailable, timeout, internal]
        message: {type: string}
    ClusterStatus:
      description: The document of `pairstore status --json` (cli.md), with cumulative counters and without managers.
      type: object
      required: [controllers, shelves, pairs, pools, load, latency_bounds_seconds]
      properties:
        load:
          description: The members read and write each have bytes and latency_bucket_counts.
          type: array
          items: {type: object, required: [pair, pool, controller, read, write]}
        latency_bounds_seconds:
          description: The upper bound of each latency bucket but the last.
          type: array
          items: {type: number}
    BalancePlan:
      type: object
      required: [moves, unresolved, notes, pairs, unmeasured_controllers]
      properties:
        pairs:
          description: Before the moves, in 8 KiB writes per second.
          type: array
          items: {type: object, required: [name, writes_per_second, capacity_writes_per_second]}
        unmeasured_controllers: {type: array, items: {type: string}, description: Empty while no pair has a relevant load.}
        moves:
          description: Start each with POST /v1/moves.
          type: array
          items:
            type: object
            required: [volumes, source_pair, source, destination, size_bytes, survivor_load, reason]
        unresolved: {type: array, items: {type: string}, description: The pools and pairs that no move relieves.}
        notes: {type: array, items: {type: string}, description: The pairs that are left out.}
    EventList:
      type: object
      required: [events, errors]
      properties:
        events:
          description: See monitoring.md.
          type: array
          items:
            type: object
            required: [time, type, level, pair, controller, pool, message, phases]
        errors:
          description: The reason for each controller that did not answer, by name.
          type: object
          additionalProperties: {type: string}
    Load:
      description: See monitoring.md.
      type: object
      required: [name, reads_per_second, writes_per_second, other_requests_per_second, read_bytes_per_second,
                 write_bytes_per_second, read_latency_ms, write_latency_ms, max_latency_ms]
    Top:
      type: object
      required: [volumes, hosts, errors]
      properties:
        volumes:
          type: array
          items: {allOf: [{$ref: '#/components/schemas/Load'}, {required: [pool, busiest_host, pool_share]}]}
        hosts:
          type: array
          items: {allOf: [{$ref: '#/components/schemas/Load'}, {required: [busiest_volume]}]}
        errors:
          description: The reason for each pool whose load is unknown, by name.
          type: object
          additionalProperties: {type: string}
    FailoverResults:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {type: string}, description: One line for each pool.}
    Route:
      type: object
      additionalProperties: false
      required: [method, path, role]
      properties:
        method: {type: string}
        path: {type: string}
        role: {type: string, enum: [anonymous, host, read-only, backup, operator, administrator]}
    RouteList:
      type: object
      additionalProperties: false
      required: [routes]
      properties:
        routes: {type: array, items: {$ref: '#/components/schemas/Route'}}
    Limits:
      type: object
      additionalProperties: false
      properties:
        iops: {type: integer, format: int64, minimum: 0, description: '0 is no limit'}
        bytes_per_second: {type: integer, format: int64, minimum: 0, description: '0 is no limit'}
        weight: {type: integer, minimum: 1, maximum: 10000}
    Volume:
      type: object
      additionalProperties: false
      required: [name, uuid, size_bytes, used_bytes, reserved, pool, home_owner, hosts, shared, writer, writers,
                 fences, persistent_reservation, limits]
      properties:
        name: {type: string}
        uuid: {type: string, format: uuid, description: 'Never reused, and unchanged by a move'}
        size_bytes: {type: integer, format: int64, minimum: 0}
        used_bytes: {type: integer, format: int64, minimum: 0, description: 'As stored'}
        logical_bytes: {type: integer, format: int64, minimum: 0, description: 'used_bytes before compression'}
        compression: {type: string, enum: ['auto', 'off']}
        reserved: {type: boolean}
        pool: {type: string}
        home_owner: {type: string}
        hosts: {type: array, items: {$ref: '#/components/schemas/Mapping'}}
        shared: {type: boolean}
        writer: {type: string, description: 'The host that has the writer claim, or empty'}
        writers: {type: array, items: {type: string}, description: 'Every attached writer'}
        fences: {type: array, items: {type: string}, description: 'The writers that are fenced'}
        persistent_reservation:
          type: object
          additionalProperties: false
          required: [type, generation, registrations]
          properties:
            type: {type: string, description: '`none`, or a type such as `write_exclusive`'}
            generation: {type: integer, format: int64, minimum: 0}
            registrations:
              type: array
              items:
                type: object
                additionalProperties: false
                required: [host, key, initiator, holder]
                properties:
                  host: {type: string}
                  key: {type: string, description: Hexadecimal}
                  initiator: {type: string, description: '`nvme`, or the iSCSI initiator and target port'}
                  holder: {type: boolean}
        limits: {$ref: '#/components/schemas/Limits'}
        group: {type: string, description: Its volume group. Absent if it has none.}
        schedules: {type: array, items: {type: string}, description: Absent if it has none.}
        labels: {$ref: '#/components/schemas/Labels'}
        host_groups: {type: array, items: {$ref: '#/components/schemas/Mapping'}, description: Absent if it has none.}
        replication:
          type: object
          description: Absent if it is in none.
          properties:
            name: {type: string}
            role: {type: string, enum: [source, demoted, replica]}
        origin:
          type: object
          description: What a clone was created or last refreshed from.
          required: [name, uuid, time]
          properties:
            name: {type: string}
            uuid: {type: string, format: uuid}
            time: {type: string, format: date-time}
        deleted: {type: string, format: date-time, description: Only in a deleted volume}
        retained_until: {type: string, format: date-time, description: Only in a deleted volume}
        deletion_id: {type: string, format: uuid, description: 'Only in a deleted volume. Unlike uuid, it is unique.'}
    VolumeList:
      type: object
      additionalProperties: false
      required: [volumes, errors]
      properties:
        volumes: {type: array, items: {$ref: '#/components/schemas/Volume'}}
        errors: {type: array, items: {type: string}, description: 'One for each pool that did not answer'}
        next: {type: string, description: The start of the next page. Absent in the last one.}
        unavailable_volumes:
          description: The names that the catalog has for those pools. Absent if there are none.
          type: array
          items: {type: object, required: [name, pool]}
    NewPool:
      type: object
      additionalProperties: false
      properties:
        recreate: {type: boolean, description: Proceed although the catalog knows an earlier pool}
    PoolCreation:
      type: object
      additionalProperties: false
      required: [created]
      properties:
        created: {type: boolean, description: False if the pool already existed}
    NewMove:
      type: object
      additionalProperties: false
      required: [volumes]
      properties:
        volumes: {type: array, items: {type: string}, minItems: 1}
        with_group:
          type: string
          enum: [recorded, possible]
          description: >-
            Adds the volumes that share a group, a schedule or a snapshot with these. `possible` also adds those
            that have a snapshot with the same name and time whose group was not recorded.
        from: {type: string, description: A pair. The request fails if the volumes are in another.}
        to: {type: string, description: 'A pair, controller or pool; by default any other pair'}
        max_bytes_per_second: {type: integer, format: int64, minimum: 0}
        ignore_host_paths:
          type: boolean
          description: The cutover waits at most 30 s for the paths of NVMe and iSCSI hosts.
    Move:
      type: object
      additionalProperties: false
      required: [id, volumes, source, destination, state, prepared, round, copied_bytes, total_bytes,
                 write_limit_bytes_per_second, cutover_ms, cancel_reason]
      properties:
        id: {type: string}
        volumes: {type: array, items: {type: string}}
        source: {type: string}
        destination: {type: string}
        state: {type: string, enum: [copying, committed, in_doubt, finished, cancelled]}
        prepared: {type: boolean, description: The bulk copy is on the disks of the destination}
        round: {type: integer, format: int64, minimum: 0}
        copied_bytes: {type: integer, format: int64, minimum: 0}
        total_bytes: {type: integer, format: int64, minimum: 0}
        write_limit_bytes_per_second: {type: integer, format: int64, minimum: 0}
        awaited_hosts:
          type: array
          items: {type: string}
          description: Up to 20 hosts without a path to the destination, for which the cutover waits
        cutover_ms: {type: number}
        cancel_reason: {type: string}
        warning: {type: string, description: 'Only from the request that begins the move'}
    MoveList:
      type: object
      additionalProperties: false
      required: [moves, errors]
      properties:
        moves: {type: array, items: {$ref: '#/components/schemas/Move'}}
        errors: {type: array, items: {type: string}}
    DrainPlan:
      type: object
      additionalProperties: false
      required: [volume_groups]
      properties:
        pair: {type: string, description: The value for `from` in each move of the plan}
        volume_groups:
          type: array
          description: The volumes of one group were, or may have been, snapshotted together.
          items: {type: array, items: {type: string}}
        recorded_groups:
          type: array
          description: The same volumes, in the groups that a move must not split
          items: {type: array, items: {type: string}}
    NewVolume:
      type: object
      additionalProperties: false
      required: [name, size_bytes]
      properties:
        name: {type: string}
        size_bytes: {type: integer, format: int64, minimum: 0}
        controller: {type: string, description: 'A home owner, pair or pool to use'}
        shared: {type: boolean}
        reserved: {type: boolean, description: 'Guarantee space for the whole size'}
        compression: {type: string, enum: ['auto', 'off'], description: 'Default: auto, or off for a reserved volume'}
        beside: {type: string, description: 'A volume whose pool to use'}
    Reservation:
      type: object
      additionalProperties: false
      required: [reserved]
      properties:
        reserved: {type: boolean}
    Deletion:
      type: object
      additionalProperties: false
      properties:
        force: {type: boolean, description: 'Fence every attached writer'}
        purge: {type: boolean, description: 'Free its space now, with no way to undelete it'}
        uuid: {type: string, format: uuid, description: 'Fail with 404 unless the volume has it'}
    Undeletion:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string, description: 'Its former name, or any other free one'}
        end_reservation: {type: boolean}
    HostDeletion:
      type: object
      additionalProperties: false
      properties:
        credential_id: {type: string, description: 'Fail with 404 unless the host has it'}
    MoveCancellation:
      type: object
      additionalProperties: false
      properties:
        accept_data_loss: {type: boolean, description: 'In the cutover: give up the offline destination for good'}
        destination_stopped: {type: boolean, description: 'Required with accept_data_loss: both controllers of the destination are stopped or powered off'}
    Restoration:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
        volumes: {type: array, items: {type: string}}
        group: {type: string, description: 'A volume group, instead of volumes'}
        force: {type: boolean}
    Mapping:
      type: object
      additionalProperties: false
      required: [name, read_only]
      properties:
        name: {type: string}
        read_only: {type: boolean}
        allow_duplicate_writes: {type: boolean, description: Absent if false.}
        lun: {type: integer, description: Absent unless the host has had an IQN.}
        needs_remap:
          type: boolean
          description: Data loss was accepted, so NVMe and iSCSI requests fail until the volume is mapped again. Absent if false.
    NewMapping:
      type: object
      additionalProperties: false
      properties:
        read_only: {type: boolean}
        allow_duplicate_writes:
          type: boolean
          description: Lets the host's gateways and initiators write a shared volume, although a retry can be applied twice.
    Sharing:
      type: object
      additionalProperties: false
      required: [shared]
      properties:
        shared: {type: boolean}
    Unfence:
      type: object
      additionalProperties: false
      required: [writer]
      properties:
        writer: {type: string, description: 'An element of fences, or its host or machine'}
    Writer:
      type: object
      additionalProperties: false
      required: [host]
      properties:
        host: {type: string, description: 'Empty frees the claim'}
    Host:
      type: object
      additionalProperties: false
      required: [name, credential_id, nqn, allow_nqn_alone]
      properties:
        labels: {$ref: '#/components/schemas/Labels'}
        group: {type: string, description: Absent if it has none.}
        secrets:
          description: Only from /secrets. The keys of the host file's [host] table.
          type: object
          additionalProperties: {type: string}
        name: {type: string}
        credential_id: {type: string, description: 'Not a secret'}
        overlap:
          type: object
          description: The older credential, while it is still valid
          additionalProperties: false
          required: [credential_id]
          properties:
            credential_id: {type: string}
            end_time: {type: string}
        nqn: {type: string}
        allow_nqn_alone: {type: boolean}
        require_tls: {type: boolean}
        iqns: {type: array, items: {type: string}}
        allow_multiple_addresses: {type: boolean}
    HostList:
      type: object
      additionalProperties: false
      required: [hosts]
      properties:
        hosts: {type: array, items: {$ref: '#/components/schemas/Host'}}
        next: {type: string, description: The start of the next page. Absent in the last one.}
    Labels: {type: object, additionalProperties: {type: string}, description: Absent if there are none.}
    LabelChanges:
      type: object
      additionalProperties: false
      required: [labels]
      properties:
        labels: {type: object, description: 'Each value is a string, or null to remove its key'}
    NewName:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
    HostGroup:
      type: object
      additionalProperties: false
      required: [group]
      properties:
        group: {type: string, description: Empty for none}
        keep_mappings: {type: boolean, description: The host keeps its mappings and their options.}
    GroupUnmapping:
      type: object
      additionalProperties: false
      properties:
        keep_mappings: {type: boolean, description: The group's present hosts keep the volume.}
    NewHost:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
        nqn: {type: string}
        allow_nqn_alone: {type: boolean}
        require_tls: {type: boolean}
        iqns: {type: array, items: {type: string}}
        allow_multiple_addresses: {type: boolean}
    InitiatorIdentity:
      type: object
      additionalProperties: false
      properties:
        nqn: {type: string}
        allow_nqn_alone: {type: boolean}
        require_tls: {type: boolean}
        iqns: {type: array, items: {type: string}}
        allow_multiple_addresses: {type: boolean}
    NewSize:
      type: object
      additionalProperties: false
      required: [size_bytes]
      properties:
        size_bytes: {type: integer, format: int64, minimum: 0}
    NewClone:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
    CloneRefresh:
      type: object
      additionalProperties: false
      required: [from]
      properties:
        from: {type: string, description: VOLUME@SNAPSHOT}
        through: {type: string, description: 'If that is in another pool: an unmodified clone of it that was moved to this one'}
        force: {type: boolean, description: Fences the writers.}
        dry_run: {type: boolean, description: Only checks that the snapshot is of the origin.}
    Health:
      type: object
      additionalProperties: false
      properties:
        unreachable:
          type: array
          items: {type: string, enum: [etcd, controllers]}
          description: The nodes that have not answered one of several managers for 4 s. Prefer another manager.
    Process:
      type: object
      required: [name, version, start_id, failed_restart_count, restart_failure]
      properties:
        name: {type: string}
        version: {type: string}
        start_id: {type: string, description: Changes with each restart.}
        failed_restart_count: {type: integer, description: Restarts whose startup check has failed.}
        restart_failure: {type: string, description: The error of the last of those.}
        catalog_problem: {type: string, description: Present while etcd is full.}
    VolumeDeletion:
      type: object
      additionalProperties: false
      required: [remaining_snapshots]
      properties:
        remaining_snapshots: {type: array, items: {type: string}}
        retained_until: {type: string, format: date-time, description: Absent if the volume was purged}
    ControllerAddress:
      type: object
      additionalProperties: false
      required: [name, host, port]
      properties:
        name: {type: string}
        host: {type: string}
        port: {type: integer, description: 'Of the first pool in pair_pools'}
        nvme: {$ref: '#/components/schemas/PortalAddress'}
        iscsi: {$ref: '#/components/schemas/PortalAddress'}
    PortalAddress:
      type: object
      additionalProperties: false
      required: [host, port]
      properties:
        host: {type: string}
        port: {type: integer, description: 'Of the first pool in pair_pools'}
    LocationList:
      type: object
      additionalProperties: false
      required: [locations]
      properties:
        locations: {type: array, items: {$ref: '#/components/schemas/Location'}}
    Location:
      type: object
      additionalProperties: false
      required: [pool, pair, controllers, pair_pools]
      properties:
        pool: {type: string}
        pair: {type: string}
        controllers: {type: array, items: {$ref: '#/components/schemas/ControllerAddress'}}
        pair_pools: {type: array, items: {type: string}}
    Snapshot:
      type: object
      additionalProperties: false
      required: [volume, name, uuid, created, size_bytes, pool]
      properties:
        volume: {type: string}
        name: {type: string}
        uuid: {type: string, format: uuid}
        created: {type: string, format: date-time}
        size_bytes: {type: integer, format: int64, minimum: 0}
        exclusive_bytes:
          type: integer
          format: int64
          description: 'The space that deleting it frees. Absent until that is measured.'
        pool: {type: string}
        group_size:
          type: integer
          description: The number of snapshots that its command took. Absent if that was not recorded.
        group: {type: string, description: 'Common to those snapshots, if there were several'}
        locked_until: {type: string, format: date-time, description: The earliest end of its lock. Absent without one.}
        schedule: {type: string, description: The schedule that took it. Absent if none did.}
        replication: {type: string, description: Present if it is a recovery point of that replication.}
    SnapshotList:
      type: object
      additionalProperties: false
      required: [snapshots, errors]
      properties:
        snapshots: {type: array, items: {$ref: '#/components/schemas/Snapshot'}}
        next: {type: string, description: 'The `start` of the next page. Absent on the last one.'}
        errors: {type: array, items: {type: string}, description: 'One for each pool that did not answer'}
    SnapshotSet:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
        volumes: {type: array, items: {type: string}}
        group: {type: string, description: 'A volume group, instead of volumes'}
    NewSnapshots:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
        volumes: {type: array, items: {type: string}}
        group: {type: string, description: 'A volume group, instead of volumes'}
        lock_seconds: {type: integer, format: int64, minimum: 0, description: '0 is no lock'}
    SnapshotLock:
      type: object
      additionalProperties: false
      required: [name, lock_seconds]
      properties:
        name: {type: string}
        volumes: {type: array, items: {type: string}}
        group: {type: string, description: 'A volume group, instead of volumes'}
        lock_seconds: {type: integer, format: int64, minimum: 1, description: From now}
    Group:
      type: object
      additionalProperties: false
      required: [name, pool, volumes]
      properties:
        name: {type: string}
        pool: {type: string}
        volumes: {type: array, items: {type: string}}
    GroupList:
      type: object
      additionalProperties: false
      required: [groups, errors]
      properties:
        groups: {type: array, items: {$ref: '#/components/schemas/Group'}}
        errors: {type: array, items: {type: string}, description: 'One for each pool that did not answer'}
    NewGroup:
      type: object
      additionalProperties: false
      required: [name, volumes]
      properties:
        name: {type: string}
        volumes: {type: array, items: {type: string}}
    GroupChange:
      type: object
      additionalProperties: false
      required: [volumes]
      properties:
        volumes: {type: array, items: {type: string}}
    Schedule:
      type: object
      additionalProperties: false
      required: [name, pool, volumes, group, interval_seconds, keep, lock_seconds, last_period, overdue]
      properties:
        name: {type: string}
        pool: {type: string}
        volumes: {type: array, items: {type: string}}
        group: {description: 'The group that it follows, or null'}
        interval_seconds: {type: integer, format: int64, minimum: 1}
        keep: {type: integer, minimum: 1, maximum: 10000}
        lock_seconds: {type: integer, format: int64, minimum: 0, description: '0 is no lock'}
        last_period: {description: 'The start of the period of its last run, or null'}
        overdue: {type: boolean, description: By the clock of the manager}
    RemoteExport:
      type: object
      additionalProperties: false
      properties:
        rotate: {type: boolean, description: Revokes the previous credential.}
        quota_bytes: {type: integer, minimum: 0, description: 'For each pool. 0 is no limit, and the default keeps it.'}
        pairs: {type: array, items: {type: string}, description: 'The pairs to list, and in which the credential can create replicas. By default all.'}
    RemoteCredential:
      type: object
      required: [version, host_name, credential_id, secret, ca_certificate, pairs]
      properties:
        version: {type: integer, enum: [1]}
        host_name: {type: string}
        credential_id: {type: string}
        secret: {type: string}
        ca_certificate: {type: string, description: Empty without TLS.}
        pairs:
          type: array
          items:
            type: object
            required: [controllers, pools]
            properties:
              pools: {type: array, items: {type: string}}
              controllers:
                type: array
                items:
                  type: object
                  required: [name, host, port]
                  properties:
                    name: {type: string}
                    host: {type: string}
                    port: {type: integer, description: Of the first pool.}
    RemoteList:
      type: object
      required: [remotes]
      properties:
        remotes:
          type: array
          items:
            type: object
            required: [name, can_send_here, can_receive, tls, pools]
            properties:
              name: {type: string}
              can_send_here: {type: boolean, description: This cluster has issued a credential.}
              quota_bytes: {type: integer, minimum: 0, description: Of that credential. 0 is no limit.}
              can_receive: {type: boolean, description: This cluster has added its credential.}
              tls: {oneOf: [{type: boolean}, {enum: [null]}]}
              pools: {type: array, items: {type: string}}
    NewReplication:
      type: object
      additionalProperties: false
      required: [name, remote, interval_seconds]
      properties:
        name: {type: string, maxLength: 32}
        remote: {type: string}
        volumes: {type: array, items: {type: string}}
        group: {type: string, description: Instead of volumes.}
        interval_seconds: {type: integer, minimum: 1}
        max_bytes_per_second: {type: integer, minimum: 0, description: 0 is no limit.}
    ReplicatedVolumes:
      type: object
      additionalProperties: false
      required: [volumes]
      properties:
        volumes: {type: array, items: {type: string}}
    NewReplicaTest:
      type: object
      additionalProperties: false
      properties:
        suffix: {type: string, default: -test}
    ReplicaTest:
      type: object
      required: [clones, recovery_point]
      properties:
        clones: {type: array, items: {type: string}}
        recovery_point: {oneOf: [{type: string}, {enum: [null]}], description: The clones are at least this new.}
    Reversal:
      type: object
      additionalProperties: false
      properties:
        force: {type: boolean, description: Fences the volumes' writers.}
        undo_promotion: {type: boolean, description: Needed if this cluster was promoted last.}
    Replication:
      type: object
      required: [name, role, state, remote, pool, volumes, interval_seconds, recovery_point, lag_seconds, late, reason]
      properties:
        name: {type: string}
        role: {type: string, enum: [source, demoted, replica]}
        state:
          type: string
          enum: [connecting, first_copy, sending, receiving, interrupted, two_sources, reversing]
        remote: {type: string}
        pool: {type: string}
        volumes: {type: array, items: {type: string}}
        interval_seconds: {type: integer}
        max_bytes_per_second: {type: integer}
        recovery_point:
          oneOf: [{type: string}, {enum: [null]}]
          description: The replica has every write that was acknowledged before this time. Null while it lacks any of the volumes.
        lag_seconds: {type: number}
        late: {type: boolean}
        promoted_point: {oneOf: [{type: string}, {enum: [null]}], description: The recovery point of the last promotion here. Null if that has cancelled a reversal.}
        ended_reservations:
          oneOf: [{type: array, items: {type: string}}, {enum: [null]}]
          description: Only in the response to a promotion. The volumes whose reservations it has ended for lack of space. Null for a repeated request.
        diverged:
          oneOf: [{type: object}, {enum: [null]}]
          description: The writes that the last reversal has undone, while their snapshot exists.
          properties:
            snapshot: {type: string}
            bytes: {type: integer}
        update_bytes: {type: integer, description: Sent for the current or last update.}
        sent_bytes: {type: integer, description: Since the pool's last takeover.}
        reason: {oneOf: [{type: string}, {enum: [null]}], description: Why it is interrupted.}
    ReplicationList:
      type: object
      required: [replications, errors]
      properties:
        errors: {type: array, items: {type: string}}
        replications: {type: array, items: {$ref: '#/components/schemas/Replication'}}
    ScheduleList:
      type: object
      additionalProperties: false
      required: [schedules, errors]
      properties:
        schedules: {type: array, items: {$ref: '#/components/schemas/Schedule'}}
        errors: {type: array, items: {type: string}, description: 'One for each pool that did not answer'}
    NewSchedule:
      type: object
      additionalProperties: false
      required: [name, interval_seconds, keep]
      properties:
        name: {type: string}
        volumes: {type: array, items: {type: string}}
        group: {type: string, description: 'A volume group, instead of volumes'}
        interval_seconds: {type: integer, format: int64, minimum: 1}
        keep: {type: integer, minimum: 1, maximum: 10000}
        lock_seconds: {type: integer, format: int64, minimum: 0, description: '0 is no lock'}
    Pair:
      type: object
      additionalProperties: false
      required: [name, state, volume_count]
      properties:
        name: {type: string}
        state: {type: string, enum: [unused, indexing, active, draining]}
        volume_count: {type: integer, format: int64, minimum: 0}
    PairRemoval:
      type: object
      additionalProperties: false
      properties:
        deleted_volumes: {type: array, items: {type: string}, description: Those that remain on the pair. Absent if there are none.}
    PairList:
      type: object
      additionalProperties: false
      required: [pairs]
      properties:
        pairs: {type: array, items: {$ref: '#/components/schemas/Pair'}}
    Role: {type: string, enum: [read-only, backup, operator, administrator]}
    NewToken:
      type: object
      additionalProperties: false
      required: [name, role]
      properties:
        name: {type: string}
        role: {$ref: '#/components/schemas/Role'}
        lifetime_seconds:
          description: 0 is no expiry. The token expires no later than the one that creates it.
          type: integer
          minimum: 0
          default: 7776000
    Token:
      type: object
      additionalProperties: false
      required: [name, role]
      properties: &token_properties
        name: {type: string}
        role: {$ref: '#/components/schemas/Role'}
        created: {description: 'A time in RFC 3339, or null if an earlier release created it'}
        expires: {description: 'A time in RFC 3339, or null'}
        expired: {type: boolean}
        creator: {description: 'The name of a token, or null for the cluster secret'}
    CreatedToken:
      type: object
      additionalProperties: false
      required: [name, role, token]
      properties:
        <<: *token_properties
        token: {type: string}
    Revocation:
      type: object
      additionalProperties: false
      required: [revoked]
      properties:
        revoked: {type: array, items: {type: string}}
    Attachment:
      type: object
      additionalProperties: false
      required: [volumes]
      properties:
        volumes: {type: array, items: {type: string}}
        read_only: {type: boolean}
        allow_duplicate_writes: {type: boolean}
    HostCredential:
      type: object
      additionalProperties: false
      required: [host, credential_id, secret]
      properties:
        host: {type: string}
        credential_id: {type: string}
        secret: {type: string}
    AuditRecords:
      type: object
      additionalProperties: false
      required: [records, truncated, errors]
      properties:
        records:
          description: See audit.md.
          type: array
          items: {type: object, required: [time, node, principal, action]}
        truncated: {type: boolean, description: Earlier records match too}
        errors: {type: array, items: {type: string}, description: The nodes that did not answer}
    RelayedCommand:
      type: object
      additionalProperties: false
      required: [role]
      properties:
        role: {$ref: '#/components/schemas/Role'}
        endangers_locked_data: {type: boolean}
    RelayedCalls:
      type: object
      additionalProperties: false
      required: [calls]
      properties:
        calls:
          description: The messages of src/protocol/relay.proto, which can change in any release.
          type: array
          items: {type: string, format: byte}
    RelayedResults:
      type: object
      additionalProperties: false
      required: [results]
      properties:
        results: {type: array, items: {type: string, format: byte}}
        node_error: {type: string}
    TokenList:
      type: object
      additionalProperties: false
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: '#/components/schemas/Token'}}
