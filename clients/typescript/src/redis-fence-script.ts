// A copy of fence/redisfence/lua/fence.lua, with which test/repository compares it.
export const CHECK_SCRIPT = String.raw`do
  -- This block precedes the caller's script. It removes its own arguments: the last two of ARGV are
  -- the token and the number of locks, and the last keys of KEYS are the marks of those locks.
  local lock_count, token = tonumber(table.remove(ARGV)), table.remove(ARGV)
  local key_prefix = 'meridian:fence:'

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
  end
  local keys, lacks_mark = {}, false
  for index = 1, lock_count do
    local key = table.remove(KEYS)
    if key == key_prefix then
      return reject('INVALID_ARGUMENT', 'lock must not be empty')
    end
    local mark = redis.call('GET', key)
    if mark and not is_token(mark) then
      return reject('FAILED_PRECONDITION', 'key %s must contain a token', key)
    elseif mark and is_below(token, mark) then
      return reject('STALE_TOKEN', 'token %s is below the high-water mark %s in key %s', token, mark, key)
    end
    keys[index], lacks_mark = key, lacks_mark or not mark
  end

  -- A missing mark shows that the lock is new only if the server evicts no key without an expiry.
  if lacks_mark then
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

  -- A script has no rollback, so nothing is written before every check has passed. Writing an
  -- unchanged mark makes a replica, whose marks can be outdated, reject the script.
  for _, key in ipairs(keys) do
    redis.call('SET', key, token)
  end
end
`;
