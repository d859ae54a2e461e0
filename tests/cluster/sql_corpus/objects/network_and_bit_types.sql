CREATE TABLE hosts (address inet PRIMARY KEY, network cidr DEFAULT '10.0.0.0/8', flags bit(4) DEFAULT B'0101', mask varbit(6), aliases inet[], CHECK (flags <> B'1111')); -- distribute hosts address
INSERT INTO hosts (address) VALUES ('10.1.2.3'), ('10.1.2.3/8'), ('9.255.0.1/16'), ('10.0.0.0/7'), ('::1'), ('2001:DB8::1/64'), ('::ffff:1.2.3.4'), ('0.0.0.0/0'), ('192.168.1/24');
INSERT INTO hosts VALUES ('10.0.0.0/8', '192.168', X'A', '101', '{1.1.1.1,::2/100}');
INSERT INTO hosts (address) VALUES ('10.1.2.3/32'); -- fails
INSERT INTO hosts (address) VALUES ('10.1.2'); -- fails
INSERT INTO hosts (address) VALUES ('10.1.2.256'); -- fails
INSERT INTO hosts (address) VALUES ('::1/129'); -- fails
INSERT INTO hosts (address, network) VALUES ('1.1.1.1', '10.1.2.3/8'); -- fails
INSERT INTO hosts (address, flags) VALUES ('1.1.1.1', '101'); -- fails
INSERT INTO hosts (address, flags) VALUES ('1.1.1.1', '1021'); -- fails
INSERT INTO hosts (address, mask) VALUES ('1.1.1.1', '1010101'); -- fails
SELECT * FROM hosts ORDER BY address;
SELECT address FROM hosts WHERE address = '10.0.0.0/8'::cidr;
SELECT a.address FROM hosts a JOIN hosts b ON a.address = b.network;
SELECT min(address), max(address), max(network), count(DISTINCT network) FROM hosts;
SELECT address::text, address::cidr, host(address), abbrev(address), text(address), family(address), masklen(address), network(address), broadcast(address), netmask(address), hostmask(address), set_masklen(address, 4), set_masklen(network, 4), ~address, to_json(address) FROM hosts;
SELECT address, address << network, address <<= network, address >> network, address >>= network, address && network, inet_same_family(address, network) FROM hosts;
SELECT address + 256, address - 0, address - '10.0.0.1', address & '255.255.0.0', address | '0.0.0.255', inet_merge(address, network) FROM hosts WHERE family(address) = 4;
SELECT '255.255.255.255'::inet + 1; -- fails
SELECT '::1'::inet & '1.1.1.1'; -- fails
SELECT '10'::cidr, '128.1'::cidr, '192.168.1'::cidr, '224'::cidr, '10.1.2'::cidr, '2001:db8::/32'::cidr;
SELECT flags & B'0011', flags | B'0011', flags # B'0011', ~flags, flags << 1, flags >> 9, flags || mask, get_bit(flags, 1), set_bit(flags, 0, 1), bit_count(flags), length(mask), octet_length(flags), substring(flags FROM 2 FOR 2), flags::int, flags::bit(6), flags::varbit(2), flags::text FROM hosts;
SELECT 5::bit(4), (-2)::bit(40), 1::bit, 300::bigint::bit(8), X'FFFFFFFF'::int, X'1F'::bigint, B'10' < B'100', B'', ('x' || 'ff')::bit(8)::int;
SELECT flags & B'1' FROM hosts; -- fails
SELECT get_bit(flags, 4) FROM hosts; -- fails
SELECT column_name::text, data_type::text, character_maximum_length::int FROM information_schema.columns WHERE table_name = 'hosts';
\d hosts
SELECT address FROM hosts WHERE address::cidr = '10.1.2.3'::cidr OR address + 0 = '::1' OR ~address = '255.255.255.255/0';
INSERT INTO hosts (address) VALUES ('10.1.2.2'::inet + 1); -- fails
