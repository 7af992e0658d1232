"""path.py FILES...: the critical path through one job's traces."""
import sys, lzma, bisect, collections, numpy as np
K=['fwd','rev','send','recv','log','keep','copy','chore']
M={}
for f in sys.argv[1:]:
    raw=(lzma.open if f.endswith('xz') else open)(f,'rb').read()
    a=np.frombuffer(raw,np.int32); a=(a.reshape(14,-1).cumsum(1,dtype=np.int32).T if f.endswith('xz') else a.reshape(-1,14)).astype(np.int64)
    if not (a[:,0]==0).any(): continue
    h=a[a[:,0]==0][0]; m=dict(name=f.split('/')[-2],box=h[2:7].tolist(),a=a); M[int(h[1])]=m
    LO,HI=map(int,__import__('os').environ['SPAN'].split(','));tt=np.where(a[:,0]==1,a[:,9],a[:,1]);a=a[(a[:,0]==5)|(tt>=LO*1e6)&(tt<HI*1e6)]
    m['sp']=sp=a[a[:,0]==1]; m['by']=by=collections.defaultdict(list)
    for r in sp.tolist(): by[r[1]].append(r)
    m['dl']={(r[2],r[3],r[4]):r[1] for r in a[a[:,0]==2].tolist()}
    m['sd']={(r[2],r[3],r[4]):r[1] for r in a[a[:,0]==6].tolist()}
    m['sj']={(r[4],r[2],r[5]):r for r in sp[sp[:,3]==2].tolist()}
    m['w']=a[a[:,0]==4].tolist(); m['we']=[w[2] for w in m['w']]
    m['last']={}
    for r in sp[np.argsort(sp[:,9])].tolist(): m['last'][r[2]]=r
# clocks: offsets from least delays, along a tree
least={}
for i,m in M.items():
    for (p,b,part),t in m['sd'].items():
        if p in M and (i,b,part) in M[p]['dl']: least.setdefault((i,p),[]).append(M[p]['dl'][i,b,part]-t)
z=next(iter(least))[0]; off={z:0}; todo=[z]
while todo:
    i=todo.pop(0)
    for p in M:
        if p not in off and (i,p) in least and (p,i) in least: off[p]=off[i]+(min(least[i,p])-min(least[p,i]))//2; todo.append(p)
wire={k:np.array(v)-(min(v)-min(least.get(k[::-1],v)))/2 for k,v in least.items() if k[::-1] in least}
allw=np.concatenate(list(wire.values()))
print('machines',len(M),'one-way ms p50/90/99/max',np.percentile(allw,[50,90,99,100])/1e3)
print('tilings',sorted({tuple(r[1:7]) for r in M[z]['a'].tolist() if r[0]==5}))
def turn(m):
    r=m['sp'][m['sp'][:,3]==1]; return r[:,8].min() if len(r) else None
def walk(i,r,stop):
    acc=collections.Counter(); bym=collections.Counter(); t=r[9]; n=collections.Counter()
    while t-off[i]>stop:
      try:
        m=M[i]
        def add(k,d): acc[k]+=d; n[k]+=1; bym[i]+=d
        f=min(1,r[10]/max(1,r[9]-r[8])); d=max(0,t-r[8]); add('run '+K[r[3]],d*f); acc['preempted']+=d*(1-f); bym[i]+=d*(1-f)
        add('queued '+K[r[3]],r[8]-r[6]); t=r[6]; c=r[7]
        if c>=0:
            ss=[s for s in m['by'][c] if s[8]<=t and s is not r]; r=ss[-1]
            if t>r[9]: add('lock',t-r[9]); t=r[9]
        elif c==-2 and r[4] not in M:
            sp=m['sp']; sp=sp[sp[:,9]<t-5000]; r=sp[sp[:,9].argmax()].tolist(); add('unknown',t-r[9]); t=r[9]
        elif c==-2:
            p=r[4]; ts=M[p]['sd'][i,r[2],r[5]]; add('wire',(t-off[i])-(ts-off[p])); r=M[p]['sj'][i,r[2],r[5]]; i=p; t=ts
        else:
            k=bisect.bisect_right(m['we'],t)-1
            if k<0: break
            w=m['w'][k]; add('caller',t-w[2]); t=w[2]
            if w[3]==1:
                c=[m['last'][b] for b in range(max(0,w[4]-100),w[4]) if b in m['last']]; r=max(c,key=lambda s:s[9]); add('window',t-r[9])
            else:
                c=[(s[9]-off[j],j,s) for j in M for b in range(max(0,w[5]-20),w[5]) if (s:=M[j]['last'].get(b))]
                if not c: break
                e,j,r=max(c); add('round',t-off[i]-e); i=j
            t=r[9]
      except (KeyError,IndexError,ValueError):
            sp=M[i]['sp']; sp=sp[sp[:,9]<t-5000]
            if not len(sp): break
            r=sp[sp[:,9].argmax()].tolist(); add('unknown',t-r[9]); t=r[9]
    return acc,n,bym
def phase(name,lo,hi):
    T=hi-lo; print(f'== {name}: {T/1e6:.2f} s')
    e,i,r=max((int(s[9]-off[i]),i,s.tolist()) for i,m in act.items() for sp in [m['sp'][m['sp'][:,9]-off[i]<=hi]] if len(sp) for s in [sp[sp[:,9].argmax()]])
    acc,n,bym=walk(i,r,lo)
    print('  path:',', '.join(f'{k} {v/1e6:.2f}({n[k]})' for k,v in acc.most_common() if v>T/300))
    rows=[]
    for i,m in act.items():
        if not any(i in k for k in wire): continue
        sp=m['sp']; sp=sp[(sp[:,8]-off[i]>=lo)&(sp[:,9]-off[i]<=hi)]; d=sp[:,9]-sp[:,8]
        w=np.concatenate([v for k,v in wire.items() if i in k])
        lanes=sp[:,3]<2
        rows.append((d.sum()/8e6,sp[:,10].sum()/8e6,*[d[sp[:,3]==k].sum()/8e6 for k in range(8)],np.mean(sp[:,8]-sp[:,6])/1e3,*np.percentile(w,[50,99])/1e3,lanes.sum(),(lanes&(sp[:,4]==0)).sum(),bym[i]/1e6,i))
    rows.sort(reverse=True); fmt=lambda r:' '.join(f'{x:6.2f}' if j not in(13,14,16) else f'{x:6.0f}' for j,x in enumerate(r))
    print('    busy    cpu    fwd    rev   send   recv    log   keep   copy  chore  queue  wir50  wir99  spans starts   path  block')
    print(' ',fmt(np.mean(rows,0)),'mean')
    for r in sorted({*rows[:2],*sorted(rows,key=lambda r:-r[15])[:4]},reverse=True): print(' ',fmt(r),M[r[16]]['name'],M[r[16]]['box'])
act={i:m for i,m in M.items() if len(m['sp'])}
for i in M: off.setdefault(i,0)
phase('span',LO*1e6+1.5e6,HI*1e6-1e6)
