import gzip,json,sys,numpy as np
def load(f):
    jobs=[];last=None
    for l in gzip.open(f,'rt'):
        r=json.loads(l)
        if last is None or (last[1] and not r[1]) or (not r[1] and r[2]<last[2]-500): jobs.append([])
        jobs[-1].append(r); last=r
    return jobs
if __name__=='__main__':
  np.set_printoptions(linewidth=220,precision=2,suppress=True)
  for j in load(sys.argv[1]):
    print('JOB',len(j),'decisions',sum(r[8] for r in j if not r[1]),sum(r[8] for r in j if r[1]))
    for turned in (False,True):
        R=[r for r in j if r[1]==turned]
        if len(R)<10: continue
        t=np.array([r[0] for r in R]); E=np.array([r[6] for r in R],float); b=E[:,:,0]/1e5
        print(' pass',turned,'wall %.1f'%(t[-1]-t[0]),'mean busy %.1f'%b.sum(0).mean(),'max total %.1f'%b.sum(0).max(), 'sum of max by round %.1f'%b.max(1).sum(), 'by 8 rounds %.1f'%b[:len(b)//8*8].reshape(-1,8,b.shape[1]).sum(1).max(1).sum())
        print('  busy ',(100*b.sum(0)/b.sum(0).mean()).astype(int))
        p=b.sum(0)/E[:,:,1].sum(0); print('  pace ',(100*p/np.median(p)).astype(int))
        c=E[:,:,1].sum(0); print('  cells',(100*c/c.mean()).astype(int))
        print('  theft',E[:,:,2].mean(0).astype(int))
