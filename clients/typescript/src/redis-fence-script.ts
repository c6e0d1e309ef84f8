// A copy of fence/redisfence/lua/fence.lua, with which test/repository compares it.
export const CHECK_SCRIPT = String.raw`do
  -- This block precedes the caller's script. It removes its own arguments: the last six of ARGV are the token,
  -- shared (0 or 1), permits, slot, the number of locks and sync_settings. The last keys of KEYS are the marks of
  -- those locks. A script cannot run CONFIG, so sync_settings has the names and values from CONFIG GET *appendfsync*,
  -- separated by spaces. It can also be 'unknown' or 'allow-mark-loss'.
  local sync_settings = table.remove(ARGV)
  local lock_count, slot, permits = tonumber(table.remove(ARGV)), table.remove(ARGV), table.remove(ARGV)
  local is_shared, token = table.remove(ARGV) == '1', table.remove(ARGV)
  local key_prefix, max_permits = 'meridian:fence:', 10000

  -- A key has the highest token. If that grant was not exclusive, further fields follow: its number of permits
  -- (0 if shared), the highest token of another mode, and the highest token of each slot. All have this width.
  local width = 20
  local function pad(text)
    return text .. string.rep(' ', width - #text)
  end

  -- Lua's numbers are doubles, which round a token. So tokens stay decimal strings without leading zeros.
  local function is_below(a, b)
    return #a < #b or #a == #b and a < b
  end
  local function is_token(text)
    return string.find(text, '^[1-9]%d*$') and not is_below('9223372036854775807', text)
  end
  local function reject(code, ...)
    return redis.error_reply('MERIDIAN_' .. code .. ' ' .. string.format(...))
  end

  if not is_token(token) then
    return reject('INVALID_ARGUMENT', 'token (%s) must be a positive 64-bit integer', token)
  elseif lock_count == 0 then
    return reject('INVALID_ARGUMENT', 'locks must not be empty')
  elseif not string.find(permits, '^%d+$') or tonumber(permits) > (is_shared and 0 or max_permits) then
    return reject('INVALID_ARGUMENT', 'permits (%s) must be from 0 to %d, and 0 in a shared claim', permits, max_permits)
  elseif not string.find(slot, '^%d+$') or tonumber(slot) >= math.max(tonumber(permits), 1) then
    return reject('INVALID_ARGUMENT', 'slot (%s) must be from 0 to %d', slot, math.max(tonumber(permits), 1) - 1)
  end
  local is_permit, slot_offset = permits ~= '0', (3 + tonumber(slot)) * width
  local locks, missing_key, raises_mark = {}, nil, false
  for index = 1, lock_count do
    local key = table.remove(KEYS)
    if key == key_prefix then
      return reject('INVALID_ARGUMENT', 'lock must not be empty')
    end
    local value = redis.call('GET', key)
    local newest, newest_permits, floor = string.match(value or '', '^(%d+) +(%d+) +(%d+) ')
    newest = newest or value
    if newest and not is_token(newest) then
      return reject('FAILED_PRECONDITION', 'key %s must contain a token', key)
    end
    local is_same_mode = (is_shared or is_permit) and permits == newest_permits
    local mark = newest
    if is_same_mode then
      -- A slot's mark is above the floor, because a change of mode removes it.
      mark = string.match(string.sub(value, slot_offset + 1, slot_offset + width), '^%d+') or floor
    end
    if mark and is_below(token, mark) then
      return reject('STALE_TOKEN', 'token %s is below the high-water mark %s in key %s', token, mark, key)
    end
    locks[index] = { key = key, newest = newest or '0', is_same_mode = is_same_mode }
    if not value then
      missing_key = key
    end
    if is_same_mode and is_shared then
      raises_mark = raises_mark or is_below(newest, token)
    else
      raises_mark = raises_mark or mark ~= token
    end
  end

  -- A missing mark shows that the lock is new only if the server evicts no key without an expiry.
  if missing_key then
    local memory = redis.pcall('INFO', 'memory')
    if type(memory) ~= 'string' then
      return reject('FAILED_PRECONDITION', 'the first use of a lock needs the command INFO, to read maxmemory-policy')
    end
    local policy = string.match(memory, 'maxmemory_policy:(%S+)') or 'unknown'
    if policy ~= 'noeviction' and not string.find(policy, '^volatile%-') then
      return reject('FAILED_PRECONDITION', 'maxmemory-policy (%s) can evict marks; ' ..
        'stop all former holders, and then use noeviction or volatile-*', policy)
    end
  end

  -- The operator sets the key of the empty lock name once, so a database without it is new or has been emptied.
  -- A cluster has no key that every script can read.
  local function describe_deletion()
    if not string.find(redis.call('INFO', 'cluster'), 'cluster_enabled:1', 1, true) then
      local _, prefix_end = string.find(missing_key, key_prefix, 1, true) -- A library can add its own prefix.
      local setup_key = string.sub(missing_key, 1, prefix_end)
      return not redis.call('GET', setup_key) and
        'the database is new or has lost its marks; stop all former holders, and then run SET ' .. setup_key .. ' 1'
    end
    return string.find(redis.call('INFO', 'commandstats'), 'cmdstat_flush%a+:calls=[1-9]') and
      'FLUSHDB or FLUSHALL may have deleted the mark; stop all former holders, and then restart the server'
  end
  -- The server resets second_repl_offset after repl-backlog-ttl. Only its count of replicated bytes then shows a promotion.
  local function describe_promotion(replication)
    local remedy = ', and may lack marks; stop all former holders, and then restart it'
    local byte_count = string.match(redis.call('INFO', 'stats'), 'total_net_repl_input_bytes:(%d+)')
    if not string.find(replication, 'second_repl_offset:-1', 1, true) then
      return 'the server was a replica (replicaof)' .. remedy
    elseif not byte_count then
      return 'the server must be Redis 7 or later, or Valkey, because an earlier one forgets that it was a replica'
    elseif byte_count ~= '0' then
      return 'the server was a replica (replicaof) or has imported slots (CLUSTER MIGRATION)' .. remedy
    elseif string.find(redis.call('INFO', 'commandstats'), 'cmdstat_config|resetstat:calls=[1-9]') then
      return 'the server has run CONFIG RESETSTAT, so it may have been a replica' .. remedy
    end
  end
  local function describe_mark_loss()
    local persistence = redis.pcall('INFO', 'persistence')
    if type(persistence) ~= 'string' then
      return 'the fence needs the command INFO, to read appendonly'
    elseif not string.find(persistence, 'aof_enabled:1', 1, true) then
      return 'appendonly (no) must be yes, or a crash loses marks; if the server has restarted with that setting, ' ..
        'first stop all former holders; run CONFIG SET appendonly yes, wait for the rewrite, ' ..
        'and only then change the configuration file, because a start without an append-only file discards all keys'
    end
    local replication = redis.call('INFO', 'replication')
    if string.find(replication, 'state=online', 1, true) then
      return 'the server must have no replica (replicaof), because a failover loses marks'
    end
    local promotion = describe_promotion(replication)
    if promotion then
      return promotion
    elseif sync_settings ~= 'unknown' then
      for name, expected in pairs({ appendfsync = 'always', ['no-appendfsync-on-rewrite'] = 'no' }) do
        local value = string.match(' ' .. sync_settings, ' ' .. string.gsub(name, '%-', '%%-') .. ' (%S+)') or 'unknown'
        if value ~= expected then
          return string.format('%s (%s) must be %s, or a crash loses marks; if the server has crashed with that setting, ' ..
            'first stop all former holders', name, value, expected)
        end
      end
    end
  end
  if sync_settings ~= 'allow-mark-loss' then
    local mark_loss = describe_mark_loss() or missing_key and describe_deletion()
    if mark_loss then
      return reject('FAILED_PRECONDITION', '%s. To accept stale writes instead, allow mark loss in the fence', mark_loss)
    elseif raises_mark and sync_settings == 'unknown' then
      return reject('UNKNOWN_SETTINGS', 'the first call of a grant must be repeated with sync_settings')
    end
  end

  -- A script has no rollback, so nothing is written before every check has passed. Writing an
  -- unchanged mark makes a replica, whose marks can be outdated, reject the script.
  for _, lock in ipairs(locks) do
    if lock.is_same_mode then
      redis.call('SETRANGE', lock.key, 0, pad(is_below(token, lock.newest) and lock.newest or token))
    elseif is_shared or is_permit then
      redis.call('SET', lock.key, pad(token) .. pad(permits) .. pad(lock.newest))
    else
      redis.call('SET', lock.key, token)
    end
    if is_permit then
      redis.call('SETRANGE', lock.key, slot_offset, pad(token))
    end
  end
end
`;
